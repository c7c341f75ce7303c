// An unbounded blocking queue for the messages between the nodes of a test.
#pragma once

#include <chrono>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <optional>
#include <utility>

namespace storage {

template <typename Message>
class Channel {
 public:
  void send_message(Message message) {
    const std::lock_guard lock(mutex_);
    messages_.push_back(std::move(message));
    has_changed_.notify_one();
  }

  void close_channel() {
    const std::lock_guard lock(mutex_);
    is_closed_ = true;
    has_changed_.notify_all();
  }

  // Returns nullopt if the channel is closed and empty.
  std::optional<Message> receive_message() {
    std::unique_lock lock(mutex_);
    has_changed_.wait(lock, [&] { return is_ready(); });
    return pop_message();
  }

  // Also returns nullopt if no message arrives before `deadline`.
  std::optional<Message> receive_message(std::chrono::steady_clock::time_point deadline) {
    std::unique_lock lock(mutex_);
    has_changed_.wait_until(lock, deadline, [&] { return is_ready(); });
    return pop_message();
  }

 private:
  bool is_ready() const { return is_closed_ || !messages_.empty(); }

  std::optional<Message> pop_message() {
    if (messages_.empty()) return std::nullopt;
    std::optional<Message> message = std::move(messages_.front());
    messages_.pop_front();
    return message;
  }

  std::mutex mutex_;
  std::condition_variable has_changed_;
  std::deque<Message> messages_;
  bool is_closed_ = false;
};

}  // namespace storage
