// Selects the guest code of a fragment.
#pragma once

#include <functional>
#include <optional>

#include "runtime/host/x86/fragment.h"
#include "runtime/host/x86/guest_code.h"

namespace heddle::runtime {

// A basic block is optimized when it has run this often.
inline constexpr uint32_t kHotExecutionCount = 1024;

// Returns how often the basic block at a guest address has run, or nothing if none starts there.
using BlockProfile = std::function<std::optional<uint64_t>(uint64_t address)>;

// Returns whether a guest address may be only the first one of a fragment.
using BoundaryTest = std::function<bool(uint64_t address)>;

// Returns the basic block at `address`.
Fragment build_basic_fragment(GuestCode& code, uint64_t address, const BoundaryTest& is_boundary);
// Returns the frequent paths from `address` on, with direct calls inlined.
Fragment build_optimized_fragment(GuestCode& code, uint64_t address, const BlockProfile& profile,
                                  const BoundaryTest& is_boundary);

}  // namespace heddle::runtime
