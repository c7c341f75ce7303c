// What the worker, which computes Finding::signature, shares with the readers of older results.
#pragma once

#include <algorithm>
#include <set>
#include <sstream>
#include <string>

namespace heddle {

// A signature has these parts, in order:
// - The hash that becomes the bug's ID. Those of rules version 3 end here.
// - One character for the version. Hashes of different versions are not comparable.
// - kExactMark if the text of source lines identifies the failure, else kInexactMark.
// - The hashes of single properties, of which an edit that changes the ID usually keeps one.
// - If the hash covers a directory's name: kAliasMark, and a hash that has the directories of the
//   file's other copies in its place. Renaming one directory changes only one of the two.
// - kThrowSiteMark if the location is a throw site, ": " and the exception's text.
// The signatures of the races of one location are sorted and joined with kSignatureSeparator.
// A result joins the signatures of one throw site with kSignatureSeparator, the example's first.
inline constexpr size_t kSignatureLength = 12;
inline constexpr char kSignatureVersion = '3';
inline constexpr char kExactMark = '=';
inline constexpr char kInexactMark = '~';
inline constexpr size_t kPropertyHashLength = 4;
inline constexpr char kAliasMark = '@';
inline constexpr char kThrowSiteMark = '!';
inline constexpr char kSignatureSeparator = ' ';

// Updates `signature`, that of a data race, to stand also for `other` of the same location. The
// result does not depend on the order of the races, which an unrelated edit may change.
inline void merge_race_signature(std::string& signature, const std::string& other) {
  if (signature.size() <= kSignatureLength || signature[kSignatureLength] != kSignatureVersion ||
      signature.find(other) != std::string::npos) {
    return;
  }
  std::istringstream stream(signature + kSignatureSeparator + other);
  std::set<std::string> parts;
  for (std::string part; std::getline(stream, part, kSignatureSeparator);) parts.insert(part);
  signature.clear();
  for (const std::string& part : parts) signature += part + kSignatureSeparator;
  signature.pop_back();
}

// Turns "log2.h:88, log2.c:4" into "log2.h:, log2.c:".
inline std::string remove_line_numbers(std::string location) {
  for (size_t colon = location.find(':'); colon != std::string::npos;
       colon = location.find(':', colon + 1)) {
    const size_t end =
        std::min(location.find_first_not_of("0123456789", colon + 1), location.size());
    location.erase(colon + 1, end - colon - 1);
  }
  return location;
}

}  // namespace heddle
