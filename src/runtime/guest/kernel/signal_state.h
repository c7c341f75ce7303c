// The parts of guest/state.h that belong to signals.
#pragma once

#include <array>
#include <cstdint>

namespace heddle::runtime {

// The kernel's struct sigaction starts with the handler and has four words.
using SignalAction = std::array<uint64_t, 4>;

struct ThreadSignals {
  uint64_t blocked_mask;
  bool is_before_call;  // See Interruption::kBeforeCall.
};

}  // namespace heddle::runtime
