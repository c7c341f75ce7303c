#pragma once

#include <set>
#include <string>
#include <vector>

namespace heddle {

// Returns values of allow_uninstrumented that accept the code of a stored program again.
// `descriptions` is its Manifest::uninstrumented_functions.
std::set<std::string> derive_allowed_patterns(const std::vector<std::string>& descriptions);

}  // namespace heddle
