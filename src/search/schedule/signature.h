// What the worker, which computes Finding::signature, shares with the readers of older results.
#pragma once

#include <algorithm>
#include <string>

namespace heddle {

// A signature has these parts, in order:
// - The hash that becomes the bug's ID. Those of rules version 3 end here.
// - One character for the version. Hashes of different versions are not comparable.
// - kExactMark if the text of source lines identifies the failure, else kInexactMark.
// - The hashes of single properties, of which an edit that changes the ID usually keeps one.
inline constexpr size_t kSignatureLength = 12;
inline constexpr char kSignatureVersion = '3';
inline constexpr char kExactMark = '=';
inline constexpr char kInexactMark = '~';
inline constexpr size_t kPropertyHashLength = 4;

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
