// Arguments, threads, mailboxes and generated data for the tests of this directory.
#pragma once

#include <array>
#include <cassert>
#include <condition_variable>
#include <cstdio>
#include <cstdlib>
#include <deque>
#include <mutex>
#include <optional>
#include <random>
#include <string>
#include <thread>
#include <utility>
#include <vector>

// Returns `ArgumentCount` positive integers. On an error, prints `usage` and exits with code 2.
template <size_t ArgumentCount>
std::array<size_t, ArgumentCount> parse_arguments(int argc, char** argv, const char* usage) {
  std::array<size_t, ArgumentCount> values{};
  for (size_t index = 0; index < ArgumentCount; ++index) {
    if (argc == ArgumentCount + 1) values[index] = std::strtoul(argv[index + 1], nullptr, 10);
    if (values[index] > 0) continue;
    std::fprintf(stderr, "usage: %s %s (positive integers)\n", argv[0], usage);
    std::exit(2);
  }
  return values;
}

// Calls `body(thread_index)` on each of `thread_count` threads and joins them.
template <typename Body>
void run_threads(size_t thread_count, const Body& body) {
  std::vector<std::jthread> threads;
  threads.reserve(thread_count);
  for (size_t index = 0; index < thread_count; ++index) threads.emplace_back(body, index);
}

inline std::string format_name(const char* prefix, size_t number) {
  return std::string(prefix) + '-' + std::to_string(number);
}

inline std::string generate_text(std::mt19937_64& random, size_t word_count) {
  static constexpr std::array kWords = {"invoice", "shipped", "pending", "refund", "north",
                                        "south",   "premium", "trial",   "mobile", "batch"};
  std::string text;
  for (size_t index = 0; index < word_count; ++index) {
    text += format_name(kWords[random() % kWords.size()], random() % 1000);
    text += ' ';
  }
  return text;
}

template <typename Message>
class Mailbox {
 public:
  void post_message(Message message) {
    {
      const std::lock_guard lock(mutex_);
      messages_.push_back(std::move(message));
    }
    has_changed_.notify_one();
  }

  void close_mailbox() {
    {
      const std::lock_guard lock(mutex_);
      is_closed_ = true;
    }
    has_changed_.notify_all();
  }

  // Returns nullopt if the mailbox is closed and empty.
  std::optional<Message> take_message() {
    std::unique_lock lock(mutex_);
    has_changed_.wait(lock, [&] { return is_closed_ || !messages_.empty(); });
    if (messages_.empty()) return std::nullopt;
    Message message = std::move(messages_.front());
    messages_.pop_front();
    return message;
  }

 private:
  std::mutex mutex_;
  std::condition_variable has_changed_;
  std::deque<Message> messages_;
  bool is_closed_ = false;
};
