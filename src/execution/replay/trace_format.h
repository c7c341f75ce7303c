// The forms of a trace that `heddle replay` prints. Each ends with a newline.
#pragma once

#include <string>

#include "execution/replay/trace.h"

namespace heddle {

// Returns the interleaving with a column per thread, then the findings and the program's output.
std::string format_trace_text(const Trace& trace, bool fold_steps = true);

// Returns a JSON object with these fields:
//   format_version, prefix, outcome ("diverged" too), preemption_count, thread_count, step_count,
//   steps: [{index, thread, operation, object, value, memory_order, location, function, is_forced,
//            is_preemption}],
//   findings: [{kind, location, message,
//               sites: [{thread, description, object, stack: [{function, file, line, module}]}]}],
//   divergence: null or {step, expected, actual}, output.
// With `fold_steps`, `steps` omits the steps that the text folds, which leaves gaps in `index`.
std::string format_trace_json(const Trace& trace, bool fold_steps = false);

}  // namespace heddle
