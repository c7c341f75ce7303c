// What the programs of faults.toml share.
#pragma once

#include <cstdio>
#include <cstdlib>
#include <string_view>

// The first start may give up after a failed call: it has then acknowledged nothing that is lost.
inline void exit_on_failure(bool has_succeeded) {
  if (!has_succeeded) std::_Exit(0);
}

inline bool has_argument(int argument_count, char** arguments, std::string_view name) {
  for (int index = 1; index < argument_count; ++index) {
    if (arguments[index] == name) return true;
  }
  return false;
}
