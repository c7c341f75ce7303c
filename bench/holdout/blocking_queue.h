#pragma once

#include <condition_variable>
#include <mutex>
#include <optional>
#include <queue>
#include <utility>

// An unbounded FIFO queue for any number of producers and consumers.
template <typename Item>
class BlockingQueue {
 public:
  void push(Item item) {
    const std::lock_guard lock(mutex_);
    items_.push(std::move(item));
    changed_.notify_one();
  }

  // Blocks until an item is available. Returns nullopt once the queue is closed and empty.
  std::optional<Item> pop() {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [this] { return closed_ || !items_.empty(); });
    if (items_.empty()) return std::nullopt;
    Item item = std::move(items_.front());
    items_.pop();
    return item;
  }

  void close() {
    const std::lock_guard lock(mutex_);
    closed_ = true;
    changed_.notify_all();
  }

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  std::queue<Item> items_;
  bool closed_ = false;
};
