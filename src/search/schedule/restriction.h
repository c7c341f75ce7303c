// The interleavings of Linux that a schedule's steps do not offer. The verdict names each.
#pragma once

#include <cstdint>

namespace heddle {

// The bits of Record::restriction_mask. The values are stored.
enum Restriction : uint8_t {
  // A kill could fall within a step's stores to a shared mapping, or within a write to a file.
  kKillRestriction = 1,
  kForkRestriction = 2,     // A fork could copy the memory within a step of another thread.
  kCommandRestriction = 4,  // Another thread could run between two calls of a shell command.
  kCrashRestriction = 8,    // A crash could fall within a step's stores to a file's mapping.
};

}  // namespace heddle
