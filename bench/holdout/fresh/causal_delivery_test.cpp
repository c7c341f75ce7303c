// Sites of a geo-replicated forum exchange posts with vector clocks. Each site holds back a remote
// update until it has applied all that the update's origin had seen. A reply must never be visible
// before its parent, and all sites must end with the same posts.
#include <algorithm>
#include <list>
#include <map>

#include "support.h"

struct Post {
  std::string id;
  // Empty for the first post of a topic.
  std::string parent_id;
  std::string text;

  bool operator==(const Post&) const = default;
};

struct Update {
  size_t origin;
  // For each site, the number of its updates that `origin` had applied before this one.
  std::vector<size_t> dependencies;
  std::vector<Post> posts;
};

class Site {
 public:
  Site(size_t id, size_t site_count) : id_(id), clock_(site_count), random_(id) {}

  // Publishes `update_count` updates, and is at most `max_lead` updates ahead of any other site.
  void run_site(std::deque<Site>& sites, size_t update_count, size_t post_count, size_t max_lead) {
    for (size_t index = 0; index < update_count; ++index) {
      if (index > max_lead) receive_until(index - max_lead);
      const Update update = create_update(post_count);
      apply_update(update);
      for (Site& site : sites) {
        if (site.id_ != id_) site.inbox_.post_message(update);
      }
    }
    receive_until(update_count);
    assert(held_updates_.empty());
  }

  const std::map<std::string, Post>& get_posts() const { return posts_; }

 private:
  Update create_update(size_t post_count) {
    Update update{id_, clock_, {}};
    for (size_t index = 0; index < post_count; ++index) {
      Post post;
      post.id = format_name("site", id_) + format_name("/post", clock_[id_] * post_count + index);
      if (!timeline_.empty() && random_() % 4 != 0) {
        const size_t age = random_() % std::min(timeline_.size(), 4 * post_count);
        post.parent_id = timeline_[timeline_.size() - 1 - age];
      }
      post.text = generate_text(random_, 10);
      update.posts.push_back(std::move(post));
    }
    return update;
  }

  void apply_update(const Update& update) {
    assert(update.dependencies[update.origin] == clock_[update.origin]);
    for (const Post& post : update.posts) {
      assert(post.parent_id.empty() || posts_.contains(post.parent_id));
      posts_.emplace(post.id, post);
      timeline_.push_back(post.id);
    }
    ++clock_[update.origin];
  }

  bool is_deliverable(const Update& update) const {
    return std::ranges::equal(update.dependencies, clock_, std::less_equal());
  }

  // Returns once `update_count` updates of each site are applied.
  void receive_until(size_t update_count) {
    while (std::ranges::min(clock_) < update_count) {
      held_updates_.push_back(inbox_.take_message().value());
      for (auto update = held_updates_.begin(); update != held_updates_.end();) {
        if (!is_deliverable(*update)) {
          ++update;
          continue;
        }
        apply_update(*update);
        held_updates_.erase(update);
        update = held_updates_.begin();
      }
    }
  }

  const size_t id_;
  std::vector<size_t> clock_;
  std::mt19937_64 random_;
  Mailbox<Update> inbox_;
  std::list<Update> held_updates_;
  std::map<std::string, Post> posts_;
  std::vector<std::string> timeline_;
};

int main(int argc, char** argv) {
  const auto arguments = parse_arguments<4>(argc, argv, "SITES UPDATES POSTS MAX_LEAD");
  const size_t site_count = arguments[0];

  std::deque<Site> sites;
  for (size_t id = 0; id < site_count; ++id) sites.emplace_back(id, site_count);
  run_threads(site_count, [&](size_t id) {
    sites[id].run_site(sites, arguments[1], arguments[2], arguments[3]);
  });

  assert(sites[0].get_posts().size() == site_count * arguments[1] * arguments[2]);
  for (const Site& site : sites) assert(site.get_posts() == sites[0].get_posts());
}
