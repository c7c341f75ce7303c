// What the text and JSON forms of a trace have in common.
#pragma once

#include <string_view>
#include <vector>

#include "execution/replay/trace.h"

namespace heddle {

enum class StepDisplay {
  kShown,
  kRepeated,   // Folded, as an inner iteration of a loop.
  kUnrelated,  // Folded, as far from the forced switches and the failure.
};

// Returns one entry per step. Forced switches are always shown.
std::vector<StepDisplay> choose_step_display(const Trace& trace, bool fold_steps);

// Returns the name of the record's outcome, or "diverged".
std::string_view get_trace_outcome_name(const Trace& trace);

// Returns the highest number of a thread that ran, plus one.
ThreadId count_trace_threads(const Trace& trace);

}  // namespace heddle
