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

}  // namespace heddle::runtime
