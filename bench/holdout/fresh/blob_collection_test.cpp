// Clients push tagged images to a registry, first the blobs and then the manifest, while a garbage
// collector marks and sweeps. Blobs of unfinished pushes, and those that were pushed since the mark
// began, must survive. Each image must stay readable, and the last collection must leave no
// garbage.
#include <map>
#include <set>
#include <unordered_map>
#include <unordered_set>

#include "support.h"

using Digests = std::vector<std::string>;

static std::string compute_digest(const std::string& content) {
  return format_name("digest", std::hash<std::string>()(content));
}

class Registry {
 public:
  void push_image(const std::string& tag, const std::vector<std::string>& contents) {
    Digests digests;
    for (const std::string& content : contents) digests.push_back(compute_digest(content));
    {
      const std::lock_guard lock(mutex_);
      for (size_t index = 0; index < digests.size(); ++index) {
        Blob& blob = blobs_.try_emplace(digests[index], Blob{contents[index]}).first->second;
        ++blob.pin_count;
      }
    }
    std::string manifest;
    for (const std::string& digest : digests) manifest += digest + '\n';

    const std::lock_guard lock(mutex_);
    manifests_[tag] = std::move(manifest);
    for (const std::string& digest : digests) {
      Blob& blob = blobs_.at(digest);
      --blob.pin_count;
      blob.generation = generation_;
    }
  }

  std::vector<std::string> pull_image(const std::string& tag) {
    const std::lock_guard lock(mutex_);
    std::vector<std::string> contents;
    for (const std::string& digest : parse_manifest(manifests_.at(tag))) {
      contents.push_back(blobs_.at(digest).content);
    }
    return contents;
  }

  // Only one thread may call this at a time.
  void collect_garbage() {
    std::unique_lock lock(mutex_);
    const size_t generation = ++generation_;
    const std::map<std::string, std::string> manifests = manifests_;
    lock.unlock();

    std::unordered_set<std::string> marked_digests;
    for (const auto& [tag, manifest] : manifests) {
      for (std::string& digest : parse_manifest(manifest)) marked_digests.insert(std::move(digest));
    }

    lock.lock();
    std::erase_if(blobs_, [&](const auto& entry) {
      const auto& [digest, blob] = entry;
      return blob.pin_count == 0 && blob.generation < generation &&
             !marked_digests.contains(digest);
    });
  }

  size_t count_blobs() {
    const std::lock_guard lock(mutex_);
    return blobs_.size();
  }

 private:
  struct Blob {
    std::string content;
    size_t pin_count = 0;
    size_t generation = 0;
  };

  static Digests parse_manifest(const std::string& manifest) {
    Digests digests;
    for (size_t start = 0; start < manifest.size(); start += digests.back().size() + 1) {
      digests.push_back(manifest.substr(start, manifest.find('\n', start) - start));
    }
    return digests;
  }

  std::mutex mutex_;
  std::unordered_map<std::string, Blob> blobs_;
  std::map<std::string, std::string> manifests_;
  size_t generation_ = 0;
};

int main(int argc, char** argv) {
  constexpr size_t kTagsPerClient = 6;
  constexpr size_t kPushesPerCollection = 8;
  const auto arguments = parse_arguments<4>(argc, argv, "CLIENTS PUSHES IMAGE_BLOBS TOTAL_BLOBS");
  const size_t client_count = arguments[0];

  std::mt19937_64 content_random(arguments[3]);
  std::vector<std::string> all_contents(arguments[3]);
  for (std::string& content : all_contents) content = generate_text(content_random, 30);

  Registry registry;
  Mailbox<size_t> collection_requests;
  std::thread collector([&] {
    while (collection_requests.take_message()) registry.collect_garbage();
    registry.collect_garbage();
  });

  std::vector<std::map<std::string, std::vector<std::string>>> client_images(client_count);
  run_threads(client_count, [&](size_t client) {
    std::mt19937_64 random(client);
    for (size_t push = 1; push <= arguments[1]; ++push) {
      const std::string tag =
          format_name("service", client) + ':' + format_name("release", random() % kTagsPerClient);
      std::vector<std::string> contents(arguments[2]);
      for (std::string& content : contents) content = all_contents[random() % all_contents.size()];
      registry.push_image(tag, contents);
      assert(registry.pull_image(tag) == contents);
      client_images[client][tag] = std::move(contents);
      if (push % kPushesPerCollection == 0) collection_requests.post_message(client);
    }
  });
  collection_requests.close_mailbox();
  collector.join();

  std::set<std::string> live_contents;
  for (const auto& images : client_images) {
    for (const auto& [tag, contents] : images) {
      assert(registry.pull_image(tag) == contents);
      live_contents.insert(contents.begin(), contents.end());
    }
  }
  assert(registry.count_blobs() == live_contents.size());
}
