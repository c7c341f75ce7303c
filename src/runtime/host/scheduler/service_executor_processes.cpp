// The start and the end of processes and their threads.

#include <csignal>
#include "runtime/guest/state.h"
#include "runtime/host/scheduler/service_executor.h"
#include "runtime/host/support/framework_code.h"
#include "runtime/host/support/unwinder.h"

namespace heddle::runtime {

namespace {

const runtime_api::DeathRules* death_rules = nullptr;

// glibc aborts after a failed assertion, and at most errors that have no signal here.
int get_failure_signal(const Request& request) {
  return request.header.service == Service::kCrash && request.value != 0
             ? static_cast<int>(request.value)
             : SIGABRT;
}

const runtime_api::Stack& get_running_stack(ScheduleState& state) {
  return state.call_stacks.get_stack(
      state.intern_call_stack(state.threads[state.get_running_thread()].context));
}

// The thread may have overflowed its stack, and that of the process's number is unused.
void redirect_to_process_end(Context& context, ProcessId process) {
  context.rsp = get_stack_range(process).end;
  context.rip = to_address(heddle_failure_entry);
}

}  // namespace

void set_death_rules(const runtime_api::DeathRules& rules) {
  death_rules = new runtime_api::DeathRules(rules);
}

Word ServiceExecutor::execute_process_service(ThreadId thread) {
  const Request& request = state_.threads[thread].request;
  const AddressRange range{request.object, request.object + static_cast<uint64_t>(request.value)};
  const auto process = static_cast<ProcessId>(request.value);
  switch (request.header.service) {
    case Service::kInheritPages:
      state_.process_memory.add_inherited_range(range, request.operand != 0);
      return 0;
    case Service::kClaimPages:
      state_.processes.claim_mapping(range);
      return 0;
    case Service::kChangeMapping: {
      // An access through an alias has the address of another mapping.
      const bool has_aliases = !state_.sync.machine.get_aliases().empty();
      state_.processes.change_mapping(
          range, has_aliases ? MappingChange::kFree : static_cast<MappingChange>(request.operand));
      return 0;
    }
    case Service::kCopyProcess:
      copy_process(thread, process);
      return 0;
    case Service::kNoteForkSite:
      record_fork_site(process);
      return 0;
    case Service::kClassifyFailure:
      return static_cast<Word>(classify_failure(process, static_cast<int>(request.operand)));
    case Service::kStopProcess:
      return stop_process(thread, process, static_cast<int>(request.operand));
    case Service::kReadProcessWord: {
      const ProcessMemory::Scope scope(state_.process_memory, process);
      Word value = 0;
      return state_.sync.machine.read_word(request.object, sizeof(uint64_t), value) ? value : 0;
    }
    case Service::kFindInheritance:
      return static_cast<Word>(state_.process_memory.find_inheritance(range));
    case Service::kRecycleProcess:
      state_.processes.recycle_process(process);
      return 0;
    case Service::kRecordSharedMapping:
      state_.undo_log.modify(state_.progress).has_shared_mapping = true;
      return 0;
    case Service::kRecordKill:
      record_kill();
      return 0;
    case Service::kReportRestriction:
      add_restriction(static_cast<Restriction>(request.value));
      return 0;
    default:
      end_process(thread, process);
      return 0;
  }
}

void ServiceExecutor::copy_process(ThreadId parent, ProcessId child) {
  const ThreadId area = state_.processes.get_area(parent);
  state_.process_memory.copy_process(child, area);
  Context& context = state_.undo_log.modify(state_.threads[child].context) =
      state_.threads[parent].context;
  context.inherited_area = area + 1;
  if (state_.is_detecting) state_.detector.copy_process(child);
}

void ServiceExecutor::record_fork_site(ProcessId child) {
  const runtime_api::Stack& stack = get_running_stack(state_);
  state_.undo_log.modify(fork_sites_[child]) =
      hash_bytes(stack.data(), std::span(stack).size_bytes());
  state_.undo_log.set_membership(framework_children_, child, is_called_by_framework(stack));
}

uint64_t ServiceExecutor::compute_death_site(ProcessId process, int signal) const {
  const runtime_api::Stack& stack = get_running_stack(state_);
  const auto frame = std::ranges::find_if(stack, [](uint64_t address) {
    return !is_runtime_code(address) && !is_in_system_library(address);
  });
  return hash_words(std::array<uint64_t, 3>{fork_sites_[process], static_cast<uint64_t>(signal),
                                            frame != stack.end() ? *frame : 0}) |
         1;
}

ChildFailure ServiceExecutor::classify_failure(ProcessId process, int signal) const {
  if (process == 0) return ChildFailure::kBug;
  if (framework_children_.contains(process)) return ChildFailure::kExpected;
  const uint64_t site = compute_death_site(process, signal);
  if (site == death_rules->hidden_site) return ChildFailure::kHidden;
  return std::ranges::count(death_rules->expected_sites, site) != 0 ? ChildFailure::kExpected
                                                                    : ChildFailure::kBug;
}

uint64_t ServiceExecutor::find_death_site() const {
  const ThreadId thread = state_.get_running_thread();
  const Request& request = state_.threads[thread].request;
  if (request.header.service != Service::kAssertion && request.header.service != Service::kCrash)
    return 0;
  const int signal = get_failure_signal(request);
  const ProcessId process = signal == SIGALRM ? static_cast<ProcessId>(request.operand)
                                              : state_.processes.get_process(thread);
  return process != 0 && classify_failure(process, signal) == ChildFailure::kBug
             ? compute_death_site(process, signal)
             : 0;
}

// Another thread has ended a thread of a child, which in Linux could have been at any store.
void ServiceExecutor::record_kill() {
  if (state_.progress.has_shared_mapping && !death_rules->has_store_steps)
    add_restriction(kKillRestriction);
}

void ServiceExecutor::add_restriction(Restriction restriction) {
  ThreadSet threads = state_.sync.unfinished_threads - state_.sync.kernel_threads;
  if (restriction == kForkRestriction) threads = threads & state_.processes.get_selected_threads();
  if ((restriction == kForkRestriction || restriction == kCommandRestriction) && threads.size() < 2)
    return;
  state_.undo_log.modify(state_.progress).restriction_mask |= restriction;
}

void ServiceExecutor::end_other_threads(ThreadId thread, ProcessId process) {
  SyncState& sync = state_.sync;
  for (ThreadId other : state_.processes.get_threads(process)) {
    if (other != thread && sync.unfinished_threads.contains(other)) {
      sync.happens_before.release_clock(other, sync.get_object(other).clock);
      record_kill();
      cancel_request(other);
      end_thread(other);
    }
  }
}

ThreadId ServiceExecutor::stop_process(ThreadId killer, ProcessId process, int exit_code) {
  SyncState& sync = state_.sync;
  const ThreadId thread =
      (state_.processes.get_threads(process) & sync.unfinished_threads).find_first();
  record_kill();
  end_other_threads(thread, process);
  cancel_request(thread);
  SuspendedThread& suspended = state_.threads[thread];
  suspended.request = {.header = {.operation = OperationKind::kProcessExit},
                       .value = static_cast<Word>(exit_code),
                       .operand = kDeferredExit};
  suspended.object = &sync.get_object(0);
  redirect_to_process_end(suspended.context, process);
  sync.happens_before.release_clock(killer, sync.get_object(thread).clock);
  return thread;
}

void ServiceExecutor::end_process(ThreadId thread, ProcessId process) {
  SyncState& sync = state_.sync;
  end_other_threads(thread, process);
  for (ThreadId other : state_.processes.get_threads(process))
    sync.acquire_clock(thread, sync.get_object(other).clock);
  // A thread that gets one of these numbers reuses memory that all of them may have accessed.
  for (ThreadId other : state_.processes.get_threads(process))
    sync.happens_before.release_clock(thread, sync.get_object(other).clock);
  state_.process_memory.end_selected_process();

  // A thread that fails after a signal or futex wake leaves the choice of the waiters pending.
  if (sync.pending_wakeup.count == 0) return;
  const ThreadSet waiters = sync.pending_wakeup.object->waiters & sync.pending_wakeup.candidates;
  if (waiters.size() > sync.pending_wakeup.count) return;
  wake_threads(sync, *sync.pending_wakeup.object, waiters);
  state_.undo_log.modify(sync.pending_wakeup.count) = 0;
}

// `thread` is suspended, and never runs again.
void ServiceExecutor::cancel_request(ThreadId thread) {
  state_.blocked.cancel_operation(thread);
  state_.spins.interrupt_spin(thread);
  state_.deadlines.end_repetitions(state_.spins.get_spinning_threads());
  state_.deadlines.end_wait(thread);
  SuspendedThread& suspended = state_.undo_log.modify(state_.threads[thread]);
  state_.undo_log.erase_thread(suspended.object->waiters, thread);
  suspended.request = {{.service = Service::kLeaveProcess}};
}

void ServiceExecutor::end_thread(ThreadId thread) {
  state_.undo_log.modify(state_.sync.unfinished_threads).erase(thread);
  state_.spins.record_thread_end();
  state_.blocked.invalidate_threads(state_.blocked.get_threads());
}

std::optional<Word> ServiceExecutor::handle_failure(ThreadId thread) {
  const ProcessId process = state_.processes.get_process(thread);
  SuspendedThread& suspended = state_.threads[thread];
  const Request& request = suspended.request;
  const bool is_outdated =
      request.value == SIGSEGV &&
      state_.sync.machine.get_protection(request.operand / kPageSize) == PageProtection::kOutdated;
  const int signal = get_failure_signal(request);
  const ChildFailure failure = classify_failure(process, signal);
  if (failure == ChildFailure::kBug || is_outdated) {
    state_.ending = Ending::kRequest;
    return std::nullopt;
  }
  redirect_to_process_end(suspended.context, process);
  return failure == ChildFailure::kHidden ? 0 : signal;
}

}  // namespace heddle::runtime
