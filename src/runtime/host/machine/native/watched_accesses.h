// Passes the running segment's accesses to watched pages on to the detector.
//
// A callback returns early if the segment has marked its bytes, so by default only the first read
// and the first write of a byte are reported. A suppression may match just those. With race rules,
// an access is therefore reported once for each of its stacks.
#pragma once

#include "runtime/abi/transitions.h"
#include "runtime/host/shadow/access_set.h"

namespace heddle::runtime {

// Call before the program runs, if GuestConfiguration::has_race_rules is set.
void enable_repeated_callbacks();
// Call at the start of each segment.
void clear_reported_accesses();

// Reports an access or a lifetime event for which a helper has marked `range`.
void report_helper_access(AccessKind kind, AddressRange range, const Context& context);

// Whether a function that makes a call with `stack_pointer` has no live frame at `address`, unless
// it runs on a coroutine's stack. The callbacks and translated code test the same condition.
constexpr bool is_below_stack_pointer(uint64_t address, uint64_t stack_pointer) {
  return stack_pointer - 1 - address < HEDDLE_RETURNED_FRAMES_SIZE &&
         stack_pointer >> HEDDLE_THREAD_AREAS_SHIFT == HEDDLE_THREAD_AREAS_PREFIX;
}
// For such an access: suspects its page, or reports a use after return if that is watched.
void check_returned_frame(AccessKind kind, AddressRange range, const Context& context);

}  // namespace heddle::runtime
