// The start and the end of processes and their threads.

#include <csignal>
#include "runtime/host/scheduler/service_executor.h"
#include "runtime/host/support/framework_code.h"

namespace heddle::runtime {

namespace {

const runtime_api::DeathRules* death_rules = nullptr;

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
    case Service::kCopyProcess:
      copy_process(thread, process);
      return 0;
    case Service::kClassifyChild:
      return static_cast<Word>(classify_child(thread, process));
    case Service::kFindInheritance:
      return static_cast<Word>(state_.process_memory.find_inheritance(range));
    case Service::kRecycleProcess:
      state_.processes.recycle_process(process);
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

ChildFailure ServiceExecutor::classify_child(ThreadId parent, ProcessId child) {
  const runtime_api::Stack& stack =
      state_.call_stacks.get_stack(state_.intern_call_stack(state_.threads[parent].context));
  const uint64_t site = state_.undo_log.modify(fork_sites_[child]) =
      hash_bytes(stack.data(), std::span(stack).size_bytes()) | 1;
  const bool is_expected =
      is_called_by_framework(stack) || std::ranges::count(death_rules->expected_sites, site) != 0;
  state_.undo_log.set_membership(expected_deaths_, child, is_expected);
  if (!is_expected) return ChildFailure::kBug;
  return site == death_rules->hidden_site ? ChildFailure::kHidden : ChildFailure::kExpected;
}

uint64_t ServiceExecutor::find_failed_fork_site() const {
  const ThreadId thread = state_.get_running_thread();
  const Request& request = state_.threads[thread].request;
  const Service service = request.header.service;
  if (service != Service::kAssertion && service != Service::kCrash) return 0;
  const bool is_alarm = service == Service::kCrash && request.value == SIGALRM;
  const ProcessId process =
      is_alarm ? static_cast<ProcessId>(request.operand) : state_.processes.get_process(thread);
  return expected_deaths_.contains(process) ? 0 : fork_sites_[process];
}

void ServiceExecutor::end_process(ThreadId thread, ProcessId process) {
  SyncState& sync = state_.sync;
  for (ThreadId other : state_.processes.get_threads(process)) {
    if (other == thread) continue;
    if (sync.unfinished_threads.contains(other)) {
      sync.happens_before.release_clock(other, sync.get_object(other).clock);
      cancel_request(other);
      end_thread(other);
    }
    sync.acquire_clock(thread, sync.get_object(other).clock);
  }
  // A thread that gets one of these numbers reuses memory that all of them may have accessed.
  for (ThreadId other : state_.processes.get_threads(process))
    sync.happens_before.release_clock(thread, sync.get_object(other).clock);
  state_.process_memory.end_process(process);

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
  state_.spins.note_thread_end();
  state_.blocked.invalidate_threads(state_.blocked.get_threads());
}

std::optional<Word> ServiceExecutor::handle_failure(ThreadId thread) {
  const ProcessId process = state_.processes.get_process(thread);
  SuspendedThread& suspended = state_.threads[thread];
  const Request& request = suspended.request;
  const bool is_outdated =
      request.value == SIGSEGV &&
      state_.sync.machine.get_protection(request.operand / kPageSize) == PageProtection::kOutdated;
  if (!expected_deaths_.contains(process) || is_outdated) {
    state_.ending = Ending::kRequest;
    return std::nullopt;
  }
  // The thread may have overflowed its stack, and that of the process's number is unused.
  suspended.context.rsp = get_stack_range(process).end;
  suspended.context.rip = to_address(heddle_failure_entry);
  return request.header.service == Service::kCrash && request.value != 0 ? request.value : SIGABRT;
}

}  // namespace heddle::runtime
