// Replicas of an observed-remove set add and remove keys, and push their deltas to each other's
// lock-free inboxes, which reorder them. During a partition the deltas between its sides are lost,
// and the replicas merge full states when it heals. Finally, each replica must have exactly the
// additions that no replica has removed.
#include <atomic>
#include <memory>
#include <random>
#include <set>
#include <string>
#include <unordered_set>
#include <utility>
#include <vector>

#include "storage/rows.h"

using namespace storage;

// A key, and a tag that is unique to one addition of that key.
using Addition = std::pair<std::string, uint64_t>;

// A full state or a delta.
struct ObservedRemoveSet {
  std::set<Addition> additions;
  std::unordered_set<uint64_t> removed_tags;

  void merge_state(const ObservedRemoveSet& other) {
    removed_tags.insert(other.removed_tags.begin(), other.removed_tags.end());
    std::erase_if(additions, [&](const Addition& addition) {
      return other.removed_tags.contains(addition.second);
    });
    for (const Addition& addition : other.additions) {
      if (!removed_tags.contains(addition.second)) additions.insert(addition);
    }
  }
};

using Delta = std::shared_ptr<const ObservedRemoveSet>;

// A Treiber stack with many producers and one consumer, which must empty it before its destruction.
class Inbox {
 public:
  void push_delta(Delta delta) {
    auto* node = new Node{std::move(delta), head_.load(std::memory_order_relaxed)};
    while (!head_.compare_exchange_weak(node->next, node, std::memory_order_release,
                                        std::memory_order_relaxed)) {
    }
  }

  // Returns the newest delta first.
  std::vector<Delta> take_deltas() {
    std::vector<Delta> deltas;
    std::unique_ptr<Node> node(head_.exchange(nullptr, std::memory_order_acquire));
    for (; node != nullptr; node.reset(node->next)) deltas.push_back(std::move(node->delta));
    return deltas;
  }

 private:
  struct Node {
    Delta delta;
    Node* next;
  };

  std::atomic<Node*> head_ = nullptr;
};

struct Replica {
  ObservedRemoveSet state;
  std::vector<Delta> local_deltas;
  Inbox inbox;

  void merge_inbox() {
    for (const Delta& delta : inbox.take_deltas()) state.merge_state(*delta);
  }

  // Distinct values of `seed` give distinct tags. Adding a key replaces its observed additions.
  Delta apply_random_updates(uint64_t seed, size_t update_count, size_t key_count) {
    std::mt19937_64 random(seed);
    auto delta = std::make_shared<ObservedRemoveSet>();
    for (size_t index = 0; index < update_count; ++index) {
      const std::string key = format_key(random() % key_count);
      for (auto addition = state.additions.lower_bound({key, 0});
           addition != state.additions.end() && addition->first == key; ++addition) {
        delta->removed_tags.insert(addition->second);
      }
      if (random() % 4 != 0) delta->additions.emplace(key, generate_key(seed, index));
    }
    state.merge_state(*delta);
    return local_deltas.emplace_back(std::move(delta));
  }
};

int main(int argc, char** argv) {
  size_t replica_count = 3;
  size_t delta_count = 1;
  size_t delta_update_count = 10;
  size_t key_count = 20;
  parse_options(argc, argv,
                {{"--replicas", &replica_count},
                 {"--deltas", &delta_count},
                 {"--delta-updates", &delta_update_count},
                 {"--keys", &key_count}});

  std::vector<Replica> replicas(replica_count);
  // Two replicas are connected if their IDs are equal modulo `side_count`.
  const auto broadcast_delta = [&](size_t id, size_t side_count, const Delta& delta) {
    for (size_t peer = id % side_count; peer < replica_count; peer += side_count) {
      if (peer != id) replicas[peer].inbox.push_delta(delta);
    }
  };
  const auto update_replica = [&](size_t id, size_t side_count) {
    Replica& replica = replicas[id];
    for (size_t index = 0; index < delta_count; ++index) {
      replica.merge_inbox();
      const uint64_t seed = replica.local_deltas.size() * replica_count + id;
      broadcast_delta(id, side_count,
                      replica.apply_random_updates(seed, delta_update_count, key_count));
    }
  };

  run_threads(replica_count, [&](size_t id) { update_replica(id, 2); });
  run_threads(replica_count, [&](size_t id) {
    broadcast_delta(id, 1, std::make_shared<ObservedRemoveSet>(replicas[id].state));
    update_replica(id, 1);
  });
  run_threads(replica_count, [&](size_t id) { replicas[id].merge_inbox(); });

  std::set<Addition> expected_additions;
  std::unordered_set<uint64_t> removed_tags;
  for (const Replica& replica : replicas) {
    for (const Delta& delta : replica.local_deltas) {
      expected_additions.insert(delta->additions.begin(), delta->additions.end());
      removed_tags.insert(delta->removed_tags.begin(), delta->removed_tags.end());
    }
  }
  std::erase_if(expected_additions,
                [&](const Addition& addition) { return removed_tags.contains(addition.second); });
  for (const Replica& replica : replicas) {
    assert(replica.state.additions == expected_additions);
    assert(replica.state.removed_tags == removed_tags);
  }
}
