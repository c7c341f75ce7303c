// Arguments, threads, queues, checksums and descriptors for the C++ tests of this directory.
#pragma once

#include <unistd.h>

#include <array>
#include <cassert>
#include <condition_variable>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <deque>
#include <mutex>
#include <optional>
#include <random>
#include <string>
#include <string_view>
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

// Calls `body(thread_index)` on each of `thread_count` threads. Destroying the result joins them.
template <typename Body>
std::vector<std::jthread> start_threads(size_t thread_count, const Body& body) {
  std::vector<std::jthread> threads;
  threads.reserve(thread_count);
  for (size_t index = 0; index < thread_count; ++index) threads.emplace_back(body, index);
  return threads;
}

// FNV-1a.
inline uint64_t hash_text(std::string_view text, uint64_t hash = 0xcbf29ce484222325) {
  for (const unsigned char byte : text) hash = (hash ^ byte) * 0x100000001b3;
  return hash;
}

// Returns a JSON document that depends only on `seed`.
inline std::string generate_document(uint64_t seed, size_t field_count) {
  static constexpr std::array kFields = {"region", "status", "owner", "tier", "quota", "zone"};
  std::minstd_rand random(seed + 1);
  std::string text = "{";
  for (size_t index = 0; index < field_count; ++index) {
    text.append("\"").append(kFields[random() % kFields.size()]).append("\":");
    text.append(std::to_string(random() % 5000)).append(index + 1 < field_count ? "," : "}");
  }
  return text;
}

inline void append_number(std::string& bytes, uint64_t number) {
  for (; number >= 0x80; number >>= 7) bytes += static_cast<char>(number | 0x80);
  bytes += static_cast<char>(number);
}

inline void append_field(std::string& bytes, std::string_view field) {
  append_number(bytes, field.size());
  bytes += field;
}

// These two remove the result from the start of `bytes`.
inline uint64_t take_number(std::string_view& bytes) {
  uint64_t number = 0;
  for (int shift = 0;; shift += 7) {
    const auto byte = static_cast<uint8_t>(bytes.at(0));
    bytes.remove_prefix(1);
    number |= uint64_t{byte & 0x7fU} << shift;
    if (byte < 0x80) return number;
  }
}

inline std::string_view take_field(std::string_view& bytes) {
  const uint64_t size = take_number(bytes);
  assert(size <= bytes.size());
  const std::string_view field = bytes.substr(0, size);
  bytes.remove_prefix(size);
  return field;
}

inline void write_bytes(int descriptor, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t size = write(descriptor, bytes.data(), bytes.size());
    assert(size > 0);
    bytes.remove_prefix(size);
  }
}

// Returns false if the stream ends before `size` bytes.
inline bool read_bytes(int descriptor, void* bytes, size_t size) {
  for (size_t offset = 0; offset < size;) {
    const ssize_t part_size = read(descriptor, static_cast<char*>(bytes) + offset, size - offset);
    assert(part_size >= 0);
    if (part_size == 0) return false;
    offset += part_size;
  }
  return true;
}

inline void send_frame(int descriptor, std::string_view payload) {
  const auto size = static_cast<uint32_t>(payload.size());
  write_bytes(descriptor,
              std::string(reinterpret_cast<const char*>(&size), sizeof size).append(payload));
}

// Returns nullopt at the end of the stream.
inline std::optional<std::string> receive_frame(int descriptor) {
  uint32_t size = 0;
  if (!read_bytes(descriptor, &size, sizeof size)) return std::nullopt;
  std::string payload(size, '\0');
  const bool is_complete = read_bytes(descriptor, payload.data(), size);
  assert(is_complete);
  return payload;
}

template <typename Item>
class BoundedQueue {
 public:
  explicit BoundedQueue(size_t capacity) : capacity_(capacity) {}

  void push_item(Item item) {
    std::unique_lock lock(mutex_);
    has_space_.wait(lock, [&] { return items_.size() < capacity_; });
    items_.push_back(std::move(item));
    has_item_.notify_one();
  }

  void close_queue() {
    const std::lock_guard lock(mutex_);
    is_closed_ = true;
    has_item_.notify_all();
  }

  // Returns nullopt if the queue is closed and empty.
  std::optional<Item> pop_item() {
    std::unique_lock lock(mutex_);
    has_item_.wait(lock, [&] { return is_closed_ || !items_.empty(); });
    if (items_.empty()) return std::nullopt;
    Item item = std::move(items_.front());
    items_.pop_front();
    has_space_.notify_one();
    return item;
  }

 private:
  const size_t capacity_;
  std::mutex mutex_;
  std::condition_variable has_item_;
  std::condition_variable has_space_;
  std::deque<Item> items_;
  bool is_closed_ = false;
};
