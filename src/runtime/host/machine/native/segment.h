// Runs one segment of guest code, native or translated, on the CPU.
#pragma once

#include "runtime/host/model/machine.h"
#include "runtime/host/shadow/collector.h"

namespace heddle::runtime {

// `code` is context.rip or its translation. The result's accesses belong to `collector`.
// If `is_divided`, which needs translated code, it may stop at the end of a part.
SegmentResult execute_segment(ThreadId thread, const Context& context, Word reply, uint64_t code,
                              AccessCollector& collector, bool is_divided = false);

// Runs translated code, which may stop with Service::kEndPart after `max_access_count` accesses.
// The ControlBlock has the result. The marks of such segments add up until collect_segment.
void run_short_segment(ThreadId thread, const Context& context, Word reply, uint64_t code,
                       uint32_t max_access_count);
SegmentResult collect_segment(ThreadId thread, AccessCollector& collector);

// Returns the number of instrumented accesses of the last segment.
uint64_t count_segment_accesses();

// The guest's context while it is in a helper that it entered by a call.
Context get_helper_caller();

// Ends the segment as a hang at the instrumented access whose callback returns to `return_address`.
extern "C" [[noreturn]] void heddle_on_access_limit(uint64_t return_address);

}  // namespace heddle::runtime
