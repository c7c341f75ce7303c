// One schedule in source terms, for `heddle replay` and for timelines.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "execution/program/frame.h"
#include "execution/program/program.h"
#include "search/chunk/bug_group.h"
#include "search/schedule/record.h"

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
  int process_id = 0;                   // As getpid gives it.
  std::vector<std::string> deviations;  // An explanation of each one that the step takes.
};

struct TraceSite {
  ThreadId thread = 0;
  std::string description;
  std::string object;
  std::vector<Frame> stack;  // Innermost frame first.
  int process_id = 0;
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
  size_t untraced_step_count = 0;  // The steps after `steps`, in a very long schedule.

  size_t count_steps() const { return steps.size() + untraced_step_count; }
};

// Judges `prefix` as a run does, and replays it in two more processes. The trace is diverged if
// they differ from each other, or from those of `reported_bugs` whose example is `prefix`. Throws
// kInvalidInput if the schedule is blocked, and kUnavailable on an infrastructure failure.
Trace capture_trace(const Program& program, const Prefix& prefix,
                    std::span<const BugGroup> reported_bugs);

}  // namespace heddle
