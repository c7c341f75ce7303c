// A hash table validates a bucket index with a resize generation, but reads the bucket count before
// the generation. A resize between the two loads goes unnoticed. The fix swaps the loads.
// Report: https://github.com/efficient/libcuckoo/pull/173
// bound: 1
// outcomes: pass assertion
// minimum_preemptions: 1
#include <algorithm>
#include <array>
#include <atomic>
#include <cassert>
#include <list>
#include <memory_resource>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

class SpinLock {
 public:
  void lock() {
    while (flag_.test_and_set(std::memory_order_acquire)) flag_.wait(true);
  }
  void unlock() {
    flag_.clear(std::memory_order_release);
    flag_.notify_one();
  }

 private:
  alignas(64) std::atomic_flag flag_;
};

class StripedSet {
 public:
  // Returns false if the set already has `key`.
  bool insert_key(const std::string& key) {
    while (true) {
#ifdef FIXED
      const auto generation = generation_.load(std::memory_order_acquire);
      const auto bucket_count = bucket_count_.load(std::memory_order_acquire);
#else
      const auto bucket_count = bucket_count_.load(std::memory_order_acquire);
      const auto generation = generation_.load(std::memory_order_acquire);
#endif
      const size_t index = std::hash<std::string>()(key) % bucket_count;
      const std::scoped_lock lock(stripes_[index % stripes_.size()]);
      if (generation != generation_.load(std::memory_order_relaxed)) continue;
      auto& bucket = buckets_[index];
      if (std::find(bucket.begin(), bucket.end(), key) != bucket.end()) return false;
      bucket.push_back(key);
      return true;
    }
  }

  void double_buckets() {
    const std::scoped_lock first_lock(stripes_[0]);
    const std::scoped_lock second_lock(stripes_[1]);
    Buckets larger(buckets_.size() * 2, &pool_);
    for (auto& bucket : buckets_) {
      while (!bucket.empty()) {
        auto& target = larger[std::hash<std::string>()(bucket.front()) % larger.size()];
        target.splice(target.end(), bucket, bucket.begin());
      }
    }
    buckets_.swap(larger);
    bucket_count_.store(buckets_.size(), std::memory_order_release);
    generation_.fetch_add(1, std::memory_order_release);
  }

 private:
  using Buckets = std::pmr::vector<std::pmr::list<std::string>>;

  std::pmr::synchronized_pool_resource pool_;
  std::array<SpinLock, 2> stripes_;
  Buckets buckets_{4, &pool_};
  std::atomic<size_t> bucket_count_ = 4;
  std::atomic<unsigned> generation_ = 0;
};

int main() {
  StripedSet sessions;
  for (int index = 0; index < 20; ++index) sessions.insert_key("session-" + std::to_string(index));
  const std::jthread resizer([&] {
    assert(sessions.insert_key("administrator"));
    sessions.double_buckets();
  });
  assert(sessions.insert_key("guest"));
  for (int index = 0; index < 4; ++index) {
    assert(!sessions.insert_key("session-" + std::to_string(index)));
  }
}
