// The identity of a bug across rebuilds, and its stored form: Finding::signature and
// BugGroup::signature hold one or more encoded signatures. Only signature.cpp knows that form.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace heddle {

// All hashes are hexadecimal.
struct BugSignature {
  static constexpr size_t kHashLength = 12;
  static constexpr size_t kPropertyHashLength = 4;
  static constexpr char kCurrentVersion = '3';

  std::string hash;  // It becomes the bug's ID. Empty in rules before version 3.
  // Hashes of different versions are not comparable. 0 in rules version 3, which have only `hash`.
  char version = 0;
  bool is_exact = false;  // Whether the text of source lines identifies the failure.
  // Of single properties, of which an edit that changes the ID usually keeps one.
  std::vector<std::string> property_hashes;
  // If `hash` covers a directory's name: a hash that has the directories of the file's other copies
  // in its place. Renaming one directory changes only one of the two.
  std::optional<std::string> alias_hash;
  // The property hash of a race's global variable. Rules before version 6 have none.
  std::optional<std::string> variable_hash;
  bool is_throw_site = false;  // The location is a throw site, ": " and the exception's text.

  bool operator==(const BugSignature&) const = default;
};

std::string encode_signature(const BugSignature& signature);

// Accepts any bytes, and returns at least one signature. The first is that of the bug's example,
// unless the bug is a race.
std::vector<BugSignature> decode_signatures(std::string_view encoded);

// Updates `encoded`, that of a data race, to stand also for `other` of the same location. The
// result does not depend on the order of the races, which an unrelated edit may change.
void merge_race_signatures(std::string& encoded, const std::string& other);

// Updates `encoded`, that of an exception, to stand also for `other` of the same throw site.
void append_signatures(std::string& encoded, const std::string& other);

// Turns "log2.h:88, log2.c:4" into "log2.h:, log2.c:".
std::string remove_line_numbers(std::string location);

}  // namespace heddle
