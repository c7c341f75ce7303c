#include "runtime/host/scheduler/schedule_state.h"

#include "runtime/guest/state.h"

namespace heddle::runtime {

ScheduleState::ScheduleState(Machine& machine, UndoLog& undo_log, HappensBefore& happens_before,
                             const ScheduleSettings& settings)
    : settings(settings),
      limits(settings, guest_configuration.is_long_test),
      undo_log(undo_log),
      sync(machine, undo_log, happens_before),
      detector(
          undo_log, happens_before,
          [this](ThreadId thread) -> const Context* {
            return sync.unfinished_threads.contains(thread) ? &threads[thread].context : nullptr;
          },
          machine, sync.processes) {
  if (settings.memory_model == MemoryModel::kCpp20) {
    sync.weak_memory_step_count = settings.get_switch_step_limit();
  }
  sync.clock.apply_settings(settings);
}

void ScheduleState::update_candidates() {
  const ThreadSet& spinning = spins.get_spinning_threads();
  enabled = sync.unfinished_threads - spinning - blocked.get_threads();
  waiting = {};
  if (deadlines.get_timed_threads().empty()) return;
  deadlines.end_repetitions(spinning);
  // A woken waiter of a condition variable no longer times out while it waits for the mutex.
  const ThreadSet timed =
      (blocked.get_threads() & deadlines.get_timed_threads()) - spinning - sync.woken_threads;
  waiting = timed - deadlines.get_due_threads();
  enabled = enabled | (timed - waiting);
}

void ScheduleState::end_schedule(ThreadId thread, const Request& request) {
  undo_log.modify(threads[thread].request) = request;
  ending = Ending::kRequest;
}

std::optional<uint32_t> ScheduleState::offer_at_first_call(ChoiceKind kind, const Context& context,
                                                           uint32_t count) {
  if (progress.step_count == 0 || !sync.deviations.can_append_offer(kind, count) ||
      framework_phases.is_framework_call(get_running_thread(), context)) {
    return std::nullopt;
  }
  const uint32_t stack_group = call_stacks.get_group(intern_call_stack(context));
  if (!first_calls.record_call(get_running_thread(), stack_group, kind)) return std::nullopt;
  return sync.deviations.append_offer(kind, count);
}

}  // namespace heddle::runtime
