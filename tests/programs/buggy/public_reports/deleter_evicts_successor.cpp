// A cache of weak pointers erases an entry in its object's deleter. If another thread has replaced
// the expired entry, the deleter erases the live successor. The fix erases only an expired entry.
// Report: https://github.com/Snapchat/djinni/issues/90
// bound: 3
// outcomes: pass assertion
// minimum_preemptions: 3
#include <fnmatch.h>

#include <cassert>
#include <future>
#include <memory>
#include <mutex>
#include <shared_mutex>
#include <string>
#include <unordered_map>

struct Pattern {
  std::string text;

  bool matches_path(const char* path) const { return fnmatch(text.c_str(), path, 0) == 0; }
};

class PatternCache {
 public:
  std::shared_ptr<const Pattern> get_pattern(const std::string& text) {
    {
      const std::shared_lock lock(mutex_);
      if (const auto entry = entries_.find(text); entry != entries_.end()) {
        if (auto pattern = entry->second.lock()) return pattern;
      }
    }
    const std::unique_lock lock(mutex_);
    auto& entry = entries_[text];
    if (auto pattern = entry.lock()) return pattern;
    std::shared_ptr<const Pattern> pattern(new Pattern{text}, [this, text](auto* object) {
      evict_entry(text);
      delete object;
    });
    entry = pattern;
    return pattern;
  }

 private:
  void evict_entry(const std::string& text) {
    const std::unique_lock lock(mutex_);
    const auto entry = entries_.find(text);
    if (entry == entries_.end()) return;
#ifdef FIXED
    if (!entry->second.expired()) return;
#endif
    entries_.erase(entry);
  }

  std::shared_mutex mutex_;
  std::unordered_map<std::string, std::weak_ptr<const Pattern>> entries_;
};

int main() {
  PatternCache cache;
  const std::string route = "/users/[0-9]*/orders";
  auto matches = std::async(std::launch::async, [&] {
    return cache.get_pattern(route)->matches_path("/users/17/orders");
  });
  const auto first = cache.get_pattern(route);
  assert(!first->matches_path("/users/none"));
  assert(cache.get_pattern(route) == first);
  assert(matches.get());
}
