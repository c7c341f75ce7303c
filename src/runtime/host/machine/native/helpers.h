// The helpers of abi/callbacks.S: host functions that the guest calls within a segment.
#pragma once

#include <string>

#include "runtime/host/machine/native/segment.h"
#include "runtime/host/machine/native/segment_parts.h"
#include "runtime/host/machine/native/watchdog.h"
#include "runtime/host/scheduler/scheduler.h"
#include "runtime/host/shadow/monitored_code.h"
#include "runtime/host/shadow/range_marks.h"

namespace heddle::runtime {

// Connects the helpers to the schedule. `output` gets the end of the guest's output.
void attach_helpers(Scheduler& scheduler, std::string& output);
Scheduler& get_attached_scheduler();

// Marks a range that the guest is about to access. Ends the segment if it is not guest memory.
// Returns whether the range may include a watched page.
bool mark_guest_range(uint64_t address, uint64_t size, uint8_t marks);

// These two are for a helper's own inputs and results, which the race detector does not check.
void mark_helper_access(uint64_t address, uint64_t size, uint8_t marks);
void store_guest_bytes(void* destination, const void* source, size_t size);

// As mark_guest_range, and reports the access if it is watched. Unless it is 0, `function` is the
// address of the exported function that has jumped to the helper, and becomes the innermost frame.
void track_any_range(AddressRange range, uint8_t marks, AccessKind kind, uint64_t function);
[[gnu::always_inline]] inline void track_range(AddressRange range, uint8_t marks, AccessKind kind,
                                               uint64_t function = 0) {
  if (monitor_marking == MonitorMarking::kExclusive || !try_mark_short_range(range, marks)) {
    track_any_range(range, marks, kind, function);
  }
}

// What an access of `size` bytes by a helper counts toward max_step_accesses.
constexpr int64_t get_access_count(uint64_t size) { return static_cast<int64_t>(8 + size / 16); }

inline void count_accesses(uint64_t size) {
  if ((get_control_block().access_budget -= get_access_count(size)) < 0 &&
      get_total_access_budget() < 0 && !fork_cycle_probe()) {
    heddle_on_access_limit(get_helper_caller().rip);
  }
}

// Appends what the guest has printed to stdout but not flushed.
void capture_unflushed_output();

}  // namespace heddle::runtime
