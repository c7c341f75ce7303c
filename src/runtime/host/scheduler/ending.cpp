#include "runtime/host/scheduler/ending.h"

#include <algorithm>
#include <csignal>
#include <cstring>

#include "runtime/guest/kernel/core/kernel_process.h"
#include "runtime/guest/state.h"
#include "runtime/host/support/program_objects.h"

namespace heddle::runtime {
namespace {

using runtime_api::FindingSite;
using runtime_api::RawFinding;
using runtime_api::ScheduleStatus;

FindingSite locate_thread(const Scheduler& scheduler, ThreadId thread) {
  return {.thread = thread, .stack = scheduler.get_thread_stack(thread)};
}

// Says what each unfinished thread waits for. Joins come last: they are rarely the cause.
std::vector<FindingSite> list_waiting_threads(const Scheduler& scheduler) {
  std::vector<FindingSite> sites;
  std::vector<FindingSite> joins;
  const SyncState& sync = scheduler.get_sync_state();
  const ThreadSet& spinning_threads = scheduler.get_spin_detector().get_spinning_threads();
  const ThreadSet threads = sync.unfinished_threads - sync.kernel_threads;
  for (ThreadId thread : threads) {
    const Request& request = scheduler.get_thread(thread).request;
    OperationKind kind = request.header.operation;
    FindingSite site = locate_thread(scheduler, thread);
    if (kind == OperationKind::kThreadJoin) {
      site.description = "join of thread " + std::to_string(request.object);
      site.role = FindingSite::Role::kJoin;
      joins.push_back(std::move(site));
      continue;
    }
    if (kind == OperationKind::kFileOperation && request.header.wait_mode != WaitMode::kTry) {
      site.description = sync.machine.read_string(request.value);
      sites.push_back(std::move(site));
      continue;
    }
    site.object = request.object;
    if (kind == OperationKind::kConditionResume && sync.woken_threads.contains(thread)) {
      kind = OperationKind::kMutexLock;
      site.object = static_cast<uint64_t>(request.value);
    }
    site.description = spinning_threads.contains(thread) ? "spin on " : "";
    site.description += get_operation_name(kind);
    const bool is_lock = kind == OperationKind::kMutexLock || kind == OperationKind::kReadLock ||
                         kind == OperationKind::kWriteLock;
    const ProcessMemory::Scope scope = scheduler.enter_process(thread);
    if (Word state = 0;
        is_lock && sync.machine.read_word(site.object, sizeof(LockState), state) && state != 0) {
      const uint32_t owner = LockState::decode(state).owner;
      site.description +=
          owner != 0 ? ", held by thread " + std::to_string(owner - 1) : ", held by readers";
      if (owner != 0 && owner <= sync.thread_count &&
          !sync.processes.get_running_processes().contains(sync.processes.get_process(owner - 1)))
        site.description += " of a process that has ended";
    }
    sites.push_back(std::move(site));
  }
  sites.insert(sites.end(), joins.begin(), joins.end());
  return sites;
}

std::string describe_signal(int signal, uint64_t address) {
  std::string message = std::string(sigdescr_np(signal)) + " (SIG" + sigabbrev_np(signal) + ")";
  if (signal != SIGSEGV && signal != SIGBUS) return message;
  const bool is_guard = kThreadAreas.get_range().contains(address);
  return message + (is_guard ? ": stack overflow" : " at address " + format_address(address));
}

// These four are about the selected process.
Word read_signal_handler(const SyncState& sync, int signal) {
  Word handler = 0;
  const KernelProcess& process = get_kernel_process(sync.processes.get_selected());
  sync.machine.read_word(to_address(process.signal_actions[signal].data()), sizeof(uint64_t),
                         handler);
  return handler;
}

bool has_signal_handler(const SyncState& sync, int signal) {
  return read_signal_handler(sync, signal) > to_address(SIG_IGN);
}

// The handlers of Catch2 and doctest also serve SIGABRT and SIGTERM, and only report the end of the
// process.
bool may_recover_from_fault(const SyncState& sync, int signal) {
  const Word handler = read_signal_handler(sync, signal);
  return signal != SIGABRT && has_signal_handler(sync, signal) &&
         (guest_configuration.failure_formats == 0 ||
          handler != read_signal_handler(sync, SIGABRT) ||
          handler != read_signal_handler(sync, SIGTERM));
}

bool has_any_signal_handler(const SyncState& sync) {
  for (size_t index = 0; index < kSignalCount; ++index) {
    if (has_signal_handler(sync, static_cast<int>(index))) return true;
  }
  return false;
}

bool read_guest_flag(Machine& machine, const bool* address) {
  Word flag = 0;
  return machine.read_word(to_address(address), 1, flag) && flag != 0;
}

// `finding` has the message of a test framework's first failure.
void refine_framework_failure(const Scheduler& scheduler, RawFinding& finding) {
  Machine& machine = scheduler.get_sync_state().machine;
  const FrameworkState& framework = guest_process.output.framework;
  const ThrowSites::Site& site = scheduler.get_throw_sites().get_reported_site();
  if (site.exception != 0 && finding.origin == RawFinding::Origin::kFrameworkException &&
      !read_guest_flag(machine, &framework.has_discarded_check)) {
    finding.sites = {
        {site.thread, "throw", 0, scheduler.get_call_stacks().get_stack(site.stack_index)}};
    finding.sites.front().role = FindingSite::Role::kThrow;
  }
  if (read_guest_flag(machine, &framework.has_unidentified_expected_failure)) {
    constexpr std::string_view kNote = "\n(this failure may be an expected one)";
    finding.may_be_expected = true;
    finding.message += kNote;
    finding.check_text += kNote;
  }
}

// Returns the FailedCheck from `offset` on. The exception's text may have empty lines, so only one
// that precedes a terminator or another failure ends it.
std::string read_exception_report(Machine& machine, size_t offset) {
  const FailedCheck& check = guest_process.output.failed_check;
  std::string text = machine.read_string(to_address(check.text.data()) + offset, check.text.size());
  for (size_t end = 0; (end = text.find("\n\n", end)) != std::string::npos; ++end) {
    const std::string_view rest = std::string_view(text).substr(end + 2);
    const auto is_next = [&](std::string_view part) { return rest.starts_with(part); };
    if (has_framework_text(&runtime_api::TestFrameworkTraits::failure_terminators, is_next) ||
        starts_with_failure(rest)) {
      return text.substr(0, end);
    }
  }
  Word hash = 0;
  machine.read_word(to_address(&check.overflow_hash), sizeof check.overflow_hash, hash);
  if (hash != 0) text += " ... ";
  for (; hash != 0; hash /= 26) text += static_cast<char>('a' + hash % 26);  // Numbers are ignored.
  return text;
}

// The message of the FailedCheck, which starts with `check`, is at `offset`.
void add_framework_message(const Scheduler& scheduler, const std::string& check, size_t offset,
                           RawFinding& finding) {
  std::string text = check.substr(offset, check.find("\n\n", offset) - offset);
  const bool is_exception = has_exception_report(text);
  if (is_exception) text = read_exception_report(scheduler.get_sync_state().machine, offset);
  text.erase(text.find_last_not_of('\n') + 1);
  finding.message += text;
  finding.origin =
      is_exception ? RawFinding::Origin::kFrameworkException : RawFinding::Origin::kFrameworkCheck;
  finding.check_text = std::move(text);
  refine_framework_failure(scheduler, finding);
}

// Adds the first failed check in the output, or else the last line that the thread has printed.
void add_cause_of_exit(const Scheduler& scheduler, RawFinding& finding) {
  Machine& machine = scheduler.get_sync_state().machine;
  const std::string check =
      machine.read_string(to_address(guest_process.output.failed_check.text.data()), kMaxCheckSize);
  for (const runtime_api::TestFrameworkTraits* framework : runtime_api::kTestFrameworks) {
    for (const std::string_view separator : framework->failure_separators) {
      const size_t separator_index = check.find(separator);
      if (separator_index >= check.find('\n')) continue;
      finding.location = check.substr(0, separator_index);
      finding.message += " after a " + std::string(framework->name) + " failure: ";
      return add_framework_message(scheduler, check, separator_index + separator.size(), finding);
    }
  }
  FindingSite& site = finding.sites.front();
  const auto& [output_line, error_line] = get_guest_thread(site.thread).output.last_lines;
  for (const OutputLine* line : std::array<const OutputLine*, 3>{
           &output_line, &error_line, &guest_process.output.first_failure_line}) {
    std::string text = machine.read_string(to_address(line->text.data()));
    if (!text.empty()) site.description = std::move(text);
  }
}

// The request of `thread` has the fields of a Service::kHang.
void describe_hung_step(const Scheduler& scheduler, ThreadId thread,
                        runtime_api::ScheduleResult& result) {
  const Request& request = scheduler.get_thread(thread).request;
  auto limit = static_cast<runtime_api::Limit>(request.operand);
  // Outside the root, it depends on the machine's speed whether a cycle has been found.
  if (limit == runtime_api::kAccessLimitInCycle) {
    const bool is_root = scheduler.get_progress().prefix_entry_count == 0;
    limit = is_root ? runtime_api::kNoLimit : runtime_api::kAccessLimit;
  }
  result.summary.exceeded_limit = limit;
  result.findings.push_back({Outcome::kHang,
                             scheduler.get_sync_state().machine.read_string(request.object),
                             "",
                             {{thread, "", 0, {static_cast<uint64_t>(request.value)}}}});
}

void describe_final_request(const Scheduler& scheduler, runtime_api::ScheduleResult& result) {
  Machine& machine = scheduler.get_sync_state().machine;
  const ThreadId thread = scheduler.get_progress().previous_thread;
  const Request& request = scheduler.get_thread(thread).request;
  const auto value = static_cast<uint64_t>(request.value);
  const auto operand = static_cast<uint64_t>(request.operand);
  if (request.header.service == Service::kNone &&
      !scheduler.get_settings().is_failing_exit_code(value)) {
    return;
  }
  if (request.header.service == Service::kEndByFault) {
    result.crash_state = scheduler.get_faults().read_crash_state(request);
    return;
  }

  const std::string text = request.object != 0 ? machine.read_string(request.object) : "";
  const auto add_finding = [&](Outcome kind, std::string message,
                               std::string location = "") -> RawFinding& {
    return result.findings.emplace_back(RawFinding{
        kind, std::move(message), std::move(location), {locate_thread(scheduler, thread)}});
  };
  const auto set_status = [&](ScheduleStatus status, std::string detail) {
    result.summary.status = status;
    result.detail = std::move(detail);
  };
  const auto refuse_operation = [&](const std::string& operation) {
    set_status(ScheduleStatus::kRefused, "not supported: " + operation);
    add_finding(Outcome::kCrash, result.detail).origin = RawFinding::Origin::kRuntime;
  };
  const auto signal = static_cast<int>(value);
  const auto add_crash = [&](std::string message) {
    add_finding(Outcome::kCrash, std::move(message)).signal = signal;
  };
  switch (request.header.service) {
    case Service::kNone:
      add_finding(Outcome::kExitCode, "exit code " + std::to_string(value) +
                                          (value == 0 ? " despite expects_failure" : ""));
      return add_cause_of_exit(scheduler, result.findings.back());
    case Service::kAssertion:
      add_finding(Outcome::kAssertion, "assertion failed: " + text,
                  machine.read_string(value) + ":" + std::to_string(operand))
          .check_text = text;
      return;
    case Service::kCrash:
      if (signal == 0 || signal == SIGPIPE) return add_crash(text);
      if (signal == SIGSEGV &&
          machine.get_protection(operand / kPageSize) == PageProtection::kOutdated) {
        return refuse_operation("a page of a writable private mapping whose file has changed");
      }
      if (may_recover_from_fault(scheduler.get_sync_state(), signal)) {
        return refuse_operation("a signal handler (sigaction) for " +
                                describe_signal(signal, operand));
      }
      return add_crash(describe_signal(signal, operand));
    case Service::kHang:
      // Translated code cannot wait for a signal at max_step_accesses.
      if (scheduler.get_sync_state().undo_log.is_logging() &&
          has_any_signal_handler(scheduler.get_sync_state())) {
        set_status(ScheduleStatus::kNeedsReplay, "a loop that a signal handler may end");
      }
      return describe_hung_step(scheduler, thread, result);
    case Service::kRefuse:
      if (value == runtime_api::kMemoryLimit)
        result.summary.exceeded_limit = runtime_api::kMemoryLimit;
      return refuse_operation(text);
    default:
      set_status(ScheduleStatus::kNeedsReplay, text);
      add_finding(Outcome::kCrash, text).origin = RawFinding::Origin::kRuntime;
      if (value != 0) result.findings.back().sites.front().stack = {value};
  }
}

std::string describe_step_limit(const Scheduler& scheduler, runtime_api::ScheduleSummary& summary) {
  const ScheduleProgress& progress = scheduler.get_progress();
  const StepLimits& limits = scheduler.get_step_limits();
  const StepLimits::Counts counts = progress.get_step_counts();
  runtime_api::Limit limit = runtime_api::kStepLimit;
  std::string message = "the schedule exceeds ";
  if (progress.has_passed_step_limit && limits.has_reached_long_limit(counts)) {
    limit = runtime_api::kLongStepLimit;
    message += std::to_string(StepLimits::kLongTestFactor) + " times ";
  } else if (limits.find_reached_limits(counts) == runtime_api::kSequentialStepLimit) {
    limit = runtime_api::kSequentialStepLimit;
    message = "the steps with one enabled thread exceed " +
              std::to_string(StepLimits::kSequentialStepFactor) + " times ";
  }
  summary.reached_step_limit = true;
  if (!scheduler.get_spin_detector().is_livelock(progress.step_count))
    summary.exceeded_limit = limit;
  return message + "max_steps = " + std::to_string(scheduler.get_settings().max_steps);
}

// Whether the schedule has ended with an assertion, an abort, SIGALRM, SIGPIPE or a failing exit
// code.
bool has_ended_at_check(const Scheduler& scheduler) {
  if (scheduler.get_ending() != Ending::kRequest) return false;
  const Request& request = scheduler.get_thread(scheduler.get_progress().previous_thread).request;
  // Some assertion macros abort with a trap instruction.
  const bool is_abort = request.value == SIGABRT || request.value == SIGILL ||
                        request.value == SIGTRAP || request.value == SIGALRM ||
                        request.value == SIGPIPE;
  return request.header.service == Service::kAssertion ||
         (request.header.service == Service::kNone &&
          scheduler.get_settings().is_failing_exit_code(request.value)) ||
         (request.header.service == Service::kCrash && is_abort);
}

bool is_deadlock_or_hang(Outcome kind) {
  return kind == Outcome::kDeadlock || kind == Outcome::kHang;
}

// Returns ThreadSet::kEnd if no thread is at a request for which is_signal_poll holds.
ThreadId find_signal_poller(const Scheduler& scheduler) {
  for (ThreadId thread : scheduler.get_sync_state().unfinished_threads) {
    if (is_signal_poll(scheduler.get_thread(thread).request)) return thread;
  }
  return ThreadSet::kEnd;
}

// A compare-exchange that has not run might have failed, so the reads before it are uncertain.
void resolve_pending_reads(Scheduler& scheduler) {
  Detector& detector = scheduler.get_detector();
  for (ThreadId thread : ThreadSet(detector.get_pending_readers())) {
    const RequestHeader& header = scheduler.get_thread(thread).request.header;
    detector.resolve_pending_reads(thread,
                                   header.service == Service::kNone &&
                                       header.operation == OperationKind::kAtomicCompareExchange);
  }
}

}  // namespace

void describe_ending(Scheduler& scheduler, runtime_api::ScheduleResult& result) {
  const auto add_finding = [&](Outcome kind, std::string message) {
    result.findings.push_back({kind, std::move(message), "", list_waiting_threads(scheduler)});
  };
  if (scheduler.get_ending() == Ending::kRequest) {
    describe_final_request(scheduler, result);
    result.death_site = scheduler.find_death_site();
    // A watchdog's signal is located where the program waits.
    const SyncState& sync = scheduler.get_sync_state();
    if (scheduler.get_progress().previous_thread == sync.timer_thread && !result.findings.empty() &&
        (scheduler.get_enabled_threads() - sync.kernel_threads).empty()) {
      result.findings.front().sites = {list_waiting_threads(scheduler).front()};
    }
  } else if (scheduler.get_ending() == Ending::kStepLimit) {
    add_finding(Outcome::kHang, describe_step_limit(scheduler, result.summary));
    // An extended producer may leave more work for its consumer than the root shows.
    if (scheduler.has_slice_extension() && result.summary.exceeded_limit != runtime_api::kNoLimit &&
        scheduler.get_step_limits().find_reached_limits(
            scheduler.get_progress().get_step_counts()) != 0) {
      result.summary.status = ScheduleStatus::kRefused;
      result.detail = result.findings.back().message +
                      " after an extended time slice; if the test ends by itself, raise max_steps";
    }
  } else if (scheduler.get_ending() == Ending::kFailedSpeculation) {
    result.summary.status = ScheduleStatus::kNeedsReplay;
  } else if (scheduler.get_ending() == Ending::kTooLongForUndoLog) {
    result.summary.status = ScheduleStatus::kNeedsReplay;
    result.detail = scheduler.get_step_limits().is_long_test()
                        ? runtime_api::kLongTestCause
                        : "a very long series of steps with one enabled thread";
  } else if (const ThreadId poller = find_signal_poller(scheduler); poller != ThreadSet::kEnd) {
    describe_hung_step(scheduler, poller, result);
  } else if (scheduler.get_spin_detector().get_spinning_threads().empty()) {
    add_finding(Outcome::kDeadlock, "all threads are blocked");
  } else {
    add_finding(Outcome::kHang, "livelock: all threads spin or are blocked");
  }

  resolve_pending_reads(scheduler);
  const std::vector<RawFinding>& findings = scheduler.get_detector().get_findings();
  const bool has_ending_finding = !result.findings.empty();
  result.findings.insert(result.findings.end(), findings.begin(), findings.end());
  result.summary.approached_limits = scheduler.list_approached_limits();
  const TimeJumps& time_jumps = scheduler.get_time_jumps();
  // A test framework's failed check does not end the schedule.
  result.summary.has_failed_check =
      has_ending_finding && (has_ended_at_check(scheduler) || time_jumps.has_failed_check());
  if (result.summary.has_failed_check) {
    time_jumps.describe_jumps(scheduler.get_call_stacks(), result);
  } else if (has_ending_finding && is_deadlock_or_hang(result.findings.front().kind)) {
    result.time_jumps = time_jumps.list_forced_jumps(scheduler.get_call_stacks());
  }
  // A watchdog has fired at no cost. The work may end beyond the step limit of a control schedule.
  if (scheduler.get_progress().has_interrupted_work && !result.time_jumps.empty() &&
      result.time_jumps.front().cause == TimeJumps::Cause::kWork) {
    result.summary.exceeded_limit = runtime_api::kTimeSliceLimit;
  }
  if (findings.size() == RaceReporter::kMaxFindingCount) {
    result.summary.status = ScheduleStatus::kRefused;
    result.detail = "not supported: " + std::to_string(findings.size()) + " distinct data races";
  }
}

}  // namespace heddle::runtime
