// What the client, which lists a program's undeclared paths, shares with the runtime, which refuses
// a schedule that needs one.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string_view>

namespace heddle::runtime_api {

// Stands for a file or a pipe as the standard input of a program from the command line.
inline constexpr std::string_view kStandardInputPath = "/dev/stdin";

// Returns the bit of Record::queried_name_mask for the last component of `path`. The bits are
// stored.
inline uint64_t get_name_mask(std::string_view path) {
  if (path.ends_with('/')) path.remove_suffix(1);
  uint64_t hash = 0;
  for (const unsigned char character : path) {
    hash = character == '/' ? 0 : (hash + character) * 0x9e37'79b9'7f4a'7c15;
  }
  return uint64_t{1} << (hash >> 58);
}

// Whether the absolute `path` looks like one that a test of error handling expects to be absent.
inline bool is_placeholder_path(std::string_view path) {
  static constexpr std::string_view kPrefixes[] = {
      "/non",     "/not",   "/no/", "/no_",  "/no-", "/nosuch", "/does", "/invalid",
      "/missing", "/bogus", "/bad", "/fake", "/foo", "/path/",  "/this"};
  return std::ranges::any_of(kPrefixes,
                             [path](std::string_view prefix) { return path.starts_with(prefix); });
}

}  // namespace heddle::runtime_api
