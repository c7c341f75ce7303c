// One schedule in source terms, for `heddle replay` and for timelines.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "program/frame.h"
#include "program/program.h"
#include "schedule/record.h"

namespace heddle {

struct TraceStep {
  ThreadId thread = 0;
  std::string operation;     // Such as "fetch_add".
  std::string object;        // Such as "queue+8", "thread 2" or an address; may be empty.
  std::string value;         // Such as "4 -> 5"; may be empty.
  std::string memory_order;  // Such as "acquire"; empty unless the operation is atomic.
  std::string location;      // Such as "log.h:88"; may be empty.
  std::string function;
  bool is_forced = false;
  bool is_preemption = false;
};

struct TraceSite {
  ThreadId thread = 0;
  std::string description;
  std::string object;
  std::vector<Frame> stack;  // Innermost frame first.
};

struct TraceFinding {
  Finding finding;
  std::vector<TraceSite> sites;
  std::string summary;  // The message without its description of the sites.
};

struct Trace {
  Record record;  // Diverged if `record.divergence` is set, else failed if it has findings.
  std::vector<TraceStep> steps;
  std::vector<TraceFinding> findings;
  std::string output;
};

// Replays `prefix` in two fresh processes. The trace is diverged if they differ from each other or
// from `expected_fingerprint`. Throws kInvalidInput if the runtime refuses the program, and
// kUnavailable on an infrastructure failure.
Trace capture_trace(const Program& program, const Prefix& prefix,
                    std::optional<uint64_t> expected_fingerprint = std::nullopt);

// Runs `prefix` under gdb on this process's terminal and returns when gdb exits. gdb stops at each
// forced switch and at the failure. It gets `gdb_arguments` last; their -ex commands run at the
// first stop.
void debug_schedule(const Program& program, const Prefix& prefix,
                    const std::vector<std::string>& gdb_arguments = {});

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
