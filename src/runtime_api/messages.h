// The protocol between an executor and the runtime in a test process.
//
// The executor starts the program with address randomization off, kControlVariable set and a stream
// socket as kControlDescriptor. Before any constructor of the program runs, the runtime sends
// Hello and reads Configuration. Sessions follow until the end of file, so that the cases of a
// binary share one start. In each, the runtime reads Session, answers each BatchRequest with one
// BatchResponse, and a request without prefixes with SessionEnd. wire.h has the encoding. Without
// kControlVariable the program runs its root schedule with its own standard streams.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "runtime_api/accepted_code.h"
#include "runtime_api/control_plan.h"
#include "runtime_api/faults.h"
#include "runtime_api/guide.h"
#include "runtime_api/operation_kind.h"
#include "search/schedule/record.h"
#include "search/schedule/settings.h"

namespace heddle::runtime_api {

// An executor refuses a runtime with another version, so each change of a message needs a new one.
// The layout of Hello never changes.
inline constexpr uint32_t kProtocolVersion = 6;
inline constexpr int kControlDescriptor = 200;
inline constexpr const char* kControlVariable = "HEDDLE_CONTROL";

enum class Mode : uint8_t {
  // Forks a fresh process for each schedule.
  kReplay,
  // Runs all schedules in this process, from snapshots and memoized segments. If the process dies,
  // nothing follows about the schedules of the batch.
  kMemoize,
  // Runs one schedule in this process, with a kernel thread per thread, for a debugger. Calls
  // heddle_on_forced_switch() and heddle_on_failure() on the thread concerned. The debugger must
  // pass SIGSYS to the process.
  kDebug,
  // These two check the program's uninstrumented code, and read a list of MonitoredModule after
  // Configuration. The first is kMemoize with the accesses of that code in the race filter; any
  // suspect access gives kNeedsReplay. The second is kReplay without findings; it gives kRefused if
  // threads communicate through that code.
  kMonitorMemoize,
  kMonitorReplay,
};

constexpr bool is_memoizing_mode(Mode mode) {
  return mode == Mode::kMemoize || mode == Mode::kMonitorMemoize;
}

constexpr bool is_monitor_mode(Mode mode) {
  return mode == Mode::kMonitorMemoize || mode == Mode::kMonitorReplay;
}

struct MonitoredModule {
  std::string name;                  // The file name; empty for the executable.
  std::vector<uint64_t> boundaries;  // As in MonitoredCode of program/manifest.h.

  void visit_fields(auto& visit) { visit(name, boundaries); }
};

struct Hello {
  uint32_t protocol_version = kProtocolVersion;
  uint32_t semantics_version = kSemanticsVersion;
};

// A symbolic link to the initial working directory, in the runtime's in-memory file system.
inline constexpr const char* kWorkingDirectoryLink = "/proc/self/fd/202";

// The initial files. Paths are absolute or relative to the working directory, and in normal form.
struct InputTree {
  struct Entry {
    std::string path;
    uint32_t mode = 0;   // As in st_mode.
    std::string source;  // The real file that has the content, or the target of a symbolic link.

    void visit_fields(auto& visit) { visit(path, mode, source); }
  };

  std::vector<Entry> entries;
  std::vector<std::string> undeclared_paths;  // As in Manifest of program/manifest.h.

  void visit_fields(auto& visit) { visit(entries, undeclared_paths); }
};

// A site is a hash of a child's death: the call stack of its fork, the signal, and the innermost
// address of the program at the failure.
struct DeathRules {
  std::vector<uint64_t> expected_sites;  // These failures end only the child.
  uint64_t hidden_site = 0;              // For a control schedule: this one looks like exit code 0.
  bool has_store_steps = false;          // A child's plain stores to shared mappings are steps.

  bool operator==(const DeathRules&) const = default;
  void visit_fields(auto& visit) { visit(expected_sites, hidden_site, has_store_steps); }
};

struct Configuration {
  Mode mode = Mode::kReplay;
  ScheduleSettings settings;
  InputTree inputs;
  // What a memoizing process may use beyond the program's own memory. No record depends on it.
  uint64_t memory_budget_bytes = 0;
  bool has_race_rules = false;  // Whether a suppression of the program can match a race.
  std::vector<AcceptedCode> accepted_code;
  // The root approaches a limit on steps, so a schedule may pass those up to kLongStepLimit.
  bool is_long_test = false;
  std::vector<CodeRanges> fault_free_code;  // What fault: rules match.
  // False if the schedules must also run in the translator, which has no AtomicBatch.
  bool may_batch_atomics = false;
  DeathRules death_rules;
  // For tests: the machine's load does not decide which segments are divided.
  bool ignores_measured_costs = false;

  void visit_fields(auto& visit) {
    visit(mode, settings, inputs, memory_budget_bytes, has_race_rules, accepted_code, is_long_test,
          fault_free_code, may_batch_atomics, death_rules, ignores_measured_costs);
  }
};

// The process was started with as many placeholders as there are `arguments`, of at least their
// total size. The runtime overwrites those, so no schedule can tell a first session from a later
// one.
struct Session {
  std::vector<std::string> arguments;  // Without argv[0].
  // If set, one byte follows the message, with the descriptor of shared_cache_layout.h.
  bool has_shared_cache = false;
  // A memoizing process watches these from the program's start; see snapshot_mismatch.h.
  std::vector<uint64_t> watched_addresses;
  bool has_slow_time = false;  // See docs/contributors/scheduling-rules.md.
  // A memoizing process takes its snapshot before this step, unless a thread is created earlier.
  uint32_t max_snapshot_step = UINT32_MAX;
  // If a step before the snapshot offers a fault, every result then has a first_fault_step.
  bool expects_early_faults = false;

  void visit_fields(auto& visit) {
    visit(arguments, has_shared_cache, watched_addresses, has_slow_time, max_snapshot_step,
          expects_early_faults);
  }
};

struct SessionEnd {
  uint64_t cpu_time_us = 0;  // As in BatchResponse.
};

enum class TraceDetail : uint8_t { kNone, kSteps, kStepsAndStacks };

// A result has the first steps of a longer schedule: this many with kSteps, and that many with
// kStepsAndStacks. The fingerprint covers all.
inline constexpr uint32_t kMaxComparedStepCount = 1 << 17;
inline constexpr uint32_t kMaxTracedStepCount = 3 << 19;

struct SampleParameters {
  uint64_t seed = 0;
  uint32_t depth = 0;       // If not 0, PCT chooses the threads and the prefix must be empty.
  uint32_t step_count = 0;  // Priority changes are drawn from the steps below this.
};

// How a control schedule departs from the rules of virtual time. Only Mode::kReplay applies it.
enum class TimeControl : uint8_t {
  kNone,
  // Only the woken thread and those that it creates see the time of a stall beyond max_stall, and
  // none sees such a delay.
  kHideStalls,
  // As kHideStalls, but a thread that sees the time passes it to those that it wakes.
  kShowStallsAfterWakeups,
  // As kHideStalls, but all threads read the time of a stall from the start of its wait on.
  kShowStallsEarly,
  // As kShowStallsEarly, and with the ControlPlan's clock_lead.
  kAdvanceStalledClocks,
  // No deadline ends at no cost while a thread is enabled, and clock readings stay short.
  kFinishWork,
};

// Lets roots with different arguments share the program's start. The session's arguments contain
// `placeholder`, and the program runs once up to the function `symbol_name`. Each root is forked
// from there, with `text` over each copy of the placeholder. That is inexact if the program has
// used the placeholder's value by then, so the result must not become a record.
struct Substitution {
  std::string symbol_name;
  std::string placeholder;
  std::string text;  // As long as `placeholder`. Only this may change within a session.

  void visit_fields(auto& visit) { visit(symbol_name, placeholder, text); }
};

struct BatchRequest {
  std::vector<Prefix> prefixes;
  uint32_t time_budget_ms = 0;
  TraceDetail trace_detail = TraceDetail::kNone;
  SampleParameters sample;
  // Mode::kDebug detects races and uses after free only near these addresses: the objects of the
  // findings that Mode::kReplay reports for the schedule.
  std::vector<uint64_t> watched_addresses;
  Guide guide;  // For Mode::kReplay.
  TimeControl time_control = TimeControl::kNone;
  // For Mode::kReplay. If set, the schedule takes the entries of `control_plan`. Its result has a
  // control_plan and a control_conformance, and has time_jumps even if no check fails.
  bool tracks_control_plan = false;
  ControlPlan control_plan;
  // For Mode::kReplay, with only prefixes and a trace_detail. The root then leaves a checkpoint: a
  // process that has run the steps through the first thread creation. Later schedules may be forked
  // from it, until the session ends or a request lacks this flag.
  bool uses_checkpoint = false;
  // For Mode::kReplay, with only the root. All requests of a session have a text, or none has.
  Substitution substitution;
  // For a recovery run: the state in which each schedule starts. In a memoizing mode, all
  // requests of a session have one, or none has.
  CrashState initial_state;
  // Only the executor reads it. If set, a recovery run may take an earlier one's result.
  bool may_reuse_recovery = false;
  // Only the executor reads it. If set, commands run again, so that a varying one shows.
  bool repeats_commands = false;

  // Whether the result has a sampled_prefix.
  bool is_sampled() const { return sample.depth != 0 || !guide.steps.empty(); }
  void visit_fields(auto& visit) {
    visit(prefixes, time_budget_ms, trace_detail, sample, watched_addresses, guide, time_control,
          tracks_control_plan, control_plan, uses_checkpoint, substitution, initial_state);
  }
};

// Addresses inside instructions (return addresses minus 1), innermost frame first.
using Stack = std::vector<uint64_t>;

// One thread's part in a finding: the failing thread, an access of a race, or a blocked thread.
struct FindingSite {
  // The sites that are treated apart. No behaviour depends on `description`.
  enum class Role : uint8_t { kOther, kWrite, kFree, kJoin, kThrow };

  ThreadId thread = 0;
  std::string description;  // Such as "write of 4 bytes" or "mutex_lock, held by thread 2".
  uint64_t object = 0;      // The address accessed or awaited, or 0.
  Stack stack;
  // For an access: whether it is a step, and whether its function has no_sanitize("thread").
  bool is_step = false;
  bool is_unsanitized = false;
  Role role = Role::kOther;

  void visit_fields(auto& visit) {
    visit(thread, description, object, stack, is_step, is_unsanitized, role);
  }
};

// A finding before symbolization and suppression. No behaviour depends on `message`.
struct RawFinding {
  enum class Origin : uint8_t {
    kProgram,
    // A test framework has printed a failed check or an exception, before the exit code.
    kFrameworkCheck,
    kFrameworkException,
    kRuntime,  // No failure: the site locates the `detail` of the result.
  };

  Outcome kind = Outcome::kPass;
  std::string message;
  std::string location;  // "path:line" for a failed check; else empty, and `sites` gives it.
  std::vector<FindingSite> sites;
  // The runtime sets this if the finding shares the verdict of a check that has failed after more
  // than max_stall. If the control schedules show a bug, the executor replaces it by `time_note`.
  bool is_timing_assumption = false;
  std::string time_note;  // Names the TimeJump, for the message.
  Origin origin = Origin::kProgram;
  std::string check_text;  // The asserted expression, or the text that a framework has printed.
  bool may_be_expected = false;  // The framework has also reported failures that it expects.
  int32_t signal = 0;            // For a crash by a signal.

  void visit_fields(auto& visit) {
    visit(kind, message, location, sites, is_timing_assumption, time_note, origin, check_text,
          may_be_expected, signal);
  }
};

// Virtual time that has passed while a thread could run.
struct TimeJump {
  enum class Cause : uint8_t {
    kStall,      // A ChoiceKind::kStall has ended the wait of `thread`.
    kLoopStall,  // `thread` has polled the clock or slept, with ineffective yields.
    kClockPoll,  // One step of `thread` has polled the clock until another thread's deadline.
    kDelay,      // A ChoiceKind::kLateReading of `thread`.
    kWork,       // The sum of the time at no cost. Its wait is the longest that it has ended.
  };

  Cause cause = Cause::kStall;
  ThreadId thread = 0;
  // The first step at which a kStall was possible, or the step after a kLoopStall, or 0.
  uint32_t control_step = 0;
  uint64_t duration_ns = 0;
  Stack stack;
  bool is_long = false;  // Whether it passes max_stall, together with the earlier delays.

  void visit_fields(auto& visit) {
    visit(cause, thread, control_step, duration_ns, stack, is_long);
  }
};

struct Step {
  ThreadSet enabled;
  uint64_t object = 0;        // An address; a thread number for creation, join and wakeup.
  uint64_t value = 0;         // The value read, or the result (the low 64 bits).
  uint64_t stored_value = 0;  // The object's value after an atomic operation (the low 64 bits).
  ThreadId thread = 0;
  OperationKind operation = OperationKind::kThreadStart;
  uint8_t memory_order = 0;  // A std::memory_order or a plain one, for an atomic operation.
  bool is_forced = false;
  bool is_preemption = false;
};

// What a step of the kernel model does, if that is known.
struct StepCall {
  std::string name;       // Such as "fsync", or "read_resume" at the end of a wait.
  std::string subject{};  // Its quoted paths or its descriptor.

  void visit_fields(auto& visit) { visit(name, subject); }
};

// The high 64 bits of a 16-byte atomic object, before and after one step.
struct HighWords {
  uint64_t step_index = 0;
  uint64_t value = 0;
  uint64_t stored_value = 0;
};

// A deviation that a schedule has taken.
struct Deviation {
  static constexpr uint32_t kNoStep = UINT32_MAX;

  uint32_t step_index = 0;
  Choice choice;
  // The store that a stale read returns, or that a delayed store follows; kNoStep for the object's
  // initial value.
  uint32_t older_store_step = kNoStep;
  // The first newer store with another value, the store that a delayed store precedes, or the write
  // that a torn read sees in part.
  uint32_t newer_store_step = kNoStep;
};

inline constexpr size_t kMaxAbsentPathCount = 16;
inline constexpr size_t kMaxAbsentPathBytes = 256;

// A lookup of a path for Record::absent_paths.
struct AbsentPath {
  std::string path;
  uint32_t step_count = 0;  // The steps that had begun.

  void visit_fields(auto& visit) { visit(path, step_count); }
};

enum class ScheduleStatus : uint8_t {
  kExecuted,
  kDiverged,     // A prefix entry at `step_count` is impossible; `detail` says why.
  kRefused,      // The program used something that is not modelled; `detail` names it.
  kFailed,       // An infrastructure failure, described by `detail`.
  kNeedsReplay,  // Mode::kMemoize cannot give the exact result; `detail` says why.
};

// The limits that a schedule may pass because it never ends, or because the test is long.
enum Limit : uint8_t {
  kNoLimit = 0,
  kStepLimit = 1,
  kSequentialStepLimit = 2,
  kAccessLimit = 4,
  kCpuTimeLimit = 8,
  kTimeSliceLimit = 16,  // A long wait has ended while other threads were still working.
  // Only within the runtime: kAccessLimit, in a loop whose state is known to repeat.
  kAccessLimitInCycle = 32,
  kLongStepLimit = 64,  // On all steps, under Configuration::is_long_test.
  kMemoryLimit = 128,   // Only with ScheduleStatus::kRefused.
};

// A schedule approaches a limit if it uses this fraction of it.
inline constexpr uint32_t kApproachDivisor = 4;

// Mode::kMemoize runs at most this many sequential steps, or concurrent ones of a long test. Each
// takes some hundred bytes of the undo log. Fused steps do not count.
inline constexpr uint32_t kMaxLoggedStepCount = 1 << 18;
inline constexpr const char* kLongTestCause = "a schedule of a long test";

struct ScheduleSummary {
  uint64_t fingerprint = 0;
  uint32_t step_count = 0;
  uint32_t preemption_count = 0;
  ScheduleStatus status = ScheduleStatus::kExecuted;
  bool reached_step_limit = false;
  bool fairness_excluded_choice = false;
  bool reached_loop_limit = false;
  bool has_failed_check = false;  // An assertion, an abort, an exit code or a framework's check.
  bool is_reused = false;
  bool has_read_cpu_count = false;
  bool has_batched_atomics = false;
  // It has both a shared mapping and a child, so it may depend on DeathRules::has_store_steps.
  bool has_sharing_child = false;
  uint8_t restriction_mask = 0;  // As in Record.
  // The time that has passed while threads worked, after all had once been blocked. It saturates.
  uint16_t late_work_time_ms = 0;
  // The limit that has caused the first finding, unless the schedule's state was repeating.
  Limit exceeded_limit = kNoLimit;
  uint8_t approached_limits = 0;  // A mask of Limit values.
};

struct ScheduleResult {
  ScheduleSummary summary;
  std::string detail;
  Prefix sampled_prefix;  // The entries that PCT or the guide chose.
  std::vector<SwitchPointSpan> switch_points;
  std::vector<RawFinding> findings;  // Ordered as in Record.
  std::string output;                // The end of stdout and stderr; Mode::kReplay only.
  std::vector<Step> steps;
  std::vector<Stack> step_stacks;       // Where each step's visible operation was called.
  std::vector<StepCall> step_calls;     // One for each of `step_stacks`.
  std::vector<HighWords> high_words;    // With TraceDetail::kStepsAndStacks, by ascending step.
  std::vector<Deviation> deviations;    // With TraceDetail::kStepsAndStacks, by ascending step.
  uint32_t extended_step_count = 0;     // The steps in extended polling loops, which PCT skips.
  std::vector<Stack> restricted_loops;  // Where a heuristic removed choices.
  // Those before the first failed check, in order, if more than max_stall has passed. A deadlock
  // or hang without a failed check has those that the prefix has caused.
  std::vector<TimeJump> time_jumps;
  uint64_t queried_name_mask = 0;  // As in Record.
  std::vector<AbsentPath> absent_paths;
  // For the root: a hash of guest memory after the step that creates the first thread.
  uint64_t initial_state_hash = 0;
  ControlPlan control_plan;
  ControlConformance control_conformance;
  std::vector<FaultNote> fault_notes;  // With TraceDetail::kStepsAndStacks.
  CrashState crash_state;              // If the schedule has ended with a crash or a power loss.
  std::vector<ThreadId>
      step_processes;  // For each of `step_stacks`, the first thread of its process.
  std::vector<uint64_t> missing_watched_addresses;  // For Session::watched_addresses.
  uint64_t death_site = 0;  // If the failure of a child has ended the schedule; see DeathRules.
  // If a fault before the snapshot has caused kNeedsReplay, the first step that offers a fault.
  // It is for Session::max_snapshot_step.
  uint32_t first_fault_step = UINT32_MAX;
  // Only the executor sets it: why a recovery run of a memoized schedule was replayed.
  std::string recovery_fallback_cause;
  // Only the executor sets it: the ControlSchedules::FailureCause on a failed check of a recovery
  // run.
  std::optional<uint8_t> recovery_failure_cause;

  void visit_fields(auto& visit) {
    visit(summary, detail, sampled_prefix, switch_points, findings, output, steps, step_stacks,
          step_calls, high_words, deviations, extended_step_count, restricted_loops, time_jumps,
          queried_name_mask, absent_paths, initial_state_hash, control_plan, control_conformance,
          fault_notes, crash_state, missing_watched_addresses, death_site, step_processes,
          first_fault_step);
  }
};

struct Module {
  std::string path;  // As the dynamic loader names it; empty for the executable.
  uint64_t load_bias = 0;
  uint64_t begin_address = 0;
  uint64_t end_address = 0;

  void visit_fields(auto& visit) { visit(path, load_bias, begin_address, end_address); }
};

struct BatchResponse {
  std::vector<Module> modules;          // In a session's first response only.
  std::vector<ScheduleResult> results;  // For a leading part of the prefixes; never empty.
  uint64_t cpu_time_us = 0;             // Of this process and its children, since its start.
  std::vector<uint64_t> counters;       // Those of counters.h, if the process memoizes.

  void visit_fields(auto& visit) { visit(modules, results, cpu_time_us, counters); }
};

}  // namespace heddle::runtime_api
