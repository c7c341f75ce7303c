// Proves that the running segment is in an infinite loop, by single-stepping until the registers
// and all memory written since the first instruction have their first values again.
#pragma once

#include <ucontext.h>

#include <cstdint>
#include <optional>

namespace heddle::runtime {

// Makes the interrupted guest code raise SIGTRAP after each of at most `instruction_limit`
// instructions.
void start_cycle_probe(ucontext_t& context, uint64_t instruction_limit);

// Called for each such SIGTRAP. Once the state repeats, returns the access budget that one period
// uses.
std::optional<int64_t> advance_cycle_probe(ucontext_t& context);

// Whether the last call of the two functions above for `context` has requested another SIGTRAP.
bool is_cycle_probe_active(const ucontext_t& context);

// Ends any probe, and makes the caller raise SIGTRAP, whose handler can start one.
void enable_single_steps();

}  // namespace heddle::runtime
