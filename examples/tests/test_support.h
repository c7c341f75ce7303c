// Options, threads and test data for the replication library's tests.
#pragma once

#include <cassert>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <initializer_list>
#include <thread>
#include <vector>

#include "replication/checksum.h"

namespace replication {

struct Option {
  const char* name;
  size_t* value;
};

// Parses "--name N" pairs with N > 0. On an error, prints the usage and exits with code 2.
inline void parse_options(int argc, char** argv, std::initializer_list<Option> options) {
  for (int index = 1; index < argc; index += 2) {
    bool is_valid = false;
    for (const Option& option : options) {
      if (index + 1 == argc || std::strcmp(argv[index], option.name) != 0) continue;
      char* end = nullptr;
      const int64_t value = std::strtoll(argv[index + 1], &end, 10);
      is_valid = value > 0 && *end == '\0';
      if (is_valid) *option.value = value;
    }
    if (is_valid) continue;
    std::fprintf(stderr, "%s: unknown option, or its value is not a positive integer\nusage: %s",
                 argv[index], argv[0]);
    for (const Option& option : options) std::fprintf(stderr, " [%s N]", option.name);
    std::fputc('\n', stderr);
    std::exit(2);
  }
}

// Calls `body(thread_index)` on each of `thread_count` threads and joins them.
template <typename Body>
void run_threads(size_t thread_count, const Body& body) {
  std::vector<std::thread> threads;
  threads.reserve(thread_count);
  for (size_t index = 0; index < thread_count; ++index) threads.emplace_back(body, index);
  for (std::thread& thread : threads) thread.join();
}

// Distinct pairs of `seed` and `index`, each below 2^32, give distinct keys.
inline uint64_t generate_key(uint64_t seed, uint64_t index) {
  return hash_integer((seed << 32) + index);
}

inline std::vector<uint64_t> generate_keys(uint64_t seed, size_t key_count) {
  std::vector<uint64_t> keys(key_count);
  for (size_t index = 0; index < key_count; ++index) keys[index] = generate_key(seed, index);
  return keys;
}

// Fills `data`, whose size is a multiple of 8, with the keys of `seed`.
inline void fill_payload(std::span<uint8_t> data, uint64_t seed) {
  for (size_t index = 0; index < data.size() / 8; ++index) {
    const uint64_t key = generate_key(seed, index);
    std::memcpy(&data[index * 8], &key, sizeof key);
  }
}

inline Bytes generate_payload(uint64_t seed, size_t size_kib) {
  Bytes payload(size_kib * 1024);
  fill_payload(payload, seed);
  return payload;
}

}  // namespace replication
