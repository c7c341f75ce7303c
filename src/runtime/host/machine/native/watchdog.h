// The limits that cannot be counted deterministically: CPU time without progress, and memory.
#pragma once

#include <ucontext.h>

#include <cstdint>

namespace heddle::runtime {

// Starts the CPU timer of this process, which raises SIGPROF. The process's caches may use
// `cache_budget_bytes` beyond what memory_limit_mib allows.
void start_watchdog(uint64_t cache_budget_bytes = 0);
// Called when a segment starts.
void reset_watchdog();
void record_segment_end();
// A mask of the runtime_api::Limit values that a segment of this process has approached.
uint8_t list_approached_segment_limits();
// Called when a segment reaches max_step_accesses. Finds out in a child process whether its state
// repeats, so that the result does not depend on the timer. Returns true only in that child, in
// which the segment must continue.
bool fork_cycle_probe();
[[noreturn]] void report_access_limit(uint64_t instruction);
// Called for SIGPROF while guest code runs. May abandon the segment.
void check_watchdog(ucontext_t& context);
// Called for the SIGTRAP of a cycle probe, which check_watchdog starts now and then in a long
// segment. A proven infinite loop skips ahead to the limit that it would reach, with the same
// finding.
void check_single_step(ucontext_t& context);

// Ends the segment as a hang in a loop that consists of one jump.
[[noreturn]] void report_empty_loop(uint64_t instruction);
// Returns the start of the empty loop that guest address `instruction` is part of, or 0.
uint64_t find_empty_loop(uint64_t instruction);

}  // namespace heddle::runtime
