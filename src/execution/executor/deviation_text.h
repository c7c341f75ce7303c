#pragma once

#include <string>

#include "execution/executor/symbolizer.h"
#include "runtime_api/messages.h"

namespace heddle {

// Returns a name such as "acquire", or an empty string unless the step is an atomic operation.
std::string get_memory_order_name(const runtime_api::Step& step);

// Explains `deviation` in one line. `result` has TraceDetail::kStepsAndStacks.
std::string describe_deviation(const runtime_api::ScheduleResult& result,
                               const runtime_api::Deviation& deviation, Symbolizer& symbolizer);

// Names the longest stall or delay of `jumps`, or else the time at no cost. Requires a jump.
std::string describe_time_jumps(const std::vector<runtime_api::TimeJump>& jumps,
                                Symbolizer& symbolizer);

}  // namespace heddle
