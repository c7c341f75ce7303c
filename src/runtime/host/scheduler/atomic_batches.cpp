#include "runtime/host/scheduler/atomic_batches.h"

#include "runtime/guest/state.h"

namespace heddle::runtime {
namespace {

// The batches start this many times max_steps after the first thread creation.
constexpr uint64_t kExactStepFactor = 8;

constexpr uint32_t kMaxAtomicBatchSize = 4096;
// Time slices count steps, so a larger batch would multiply the work until a deadline.
constexpr uint32_t kMaxTimedBatchSize = 16;

bool is_first_batch_due(const ScheduleState& state) {
  const ScheduleProgress& progress = state.progress;
  return guest_configuration.may_batch_atomics && state.sync.thread_count > 1 &&
         progress.step_count - progress.first_creation_step >
             kExactStepFactor * state.settings.max_steps &&
         (state.settings.max_switch_step == 0 || state.has_passed_switch_steps());
}

void start_batches(ScheduleState& state) {
  state.progress.has_batches = true;
  state.is_detecting = false;
  state.switch_step_limit = std::min(state.switch_step_limit, state.progress.step_count - 1);
  state.sync.weak_memory_step_count = 0;
  // Their objects will change without a step. From now on, a loop spins at its yield.
  for (ThreadId thread : state.sync.unfinished_threads) state.spins.interrupt_spin(thread);
}

}  // namespace

void begin_atomic_batch(ScheduleState& state) {
  if (!state.progress.has_batches) {
    if (!is_first_batch_due(state)) return;
    if (state.undo_log.is_logging()) {
      state.ending = Ending::kTooLongForUndoLog;
      return;
    }
    start_batches(state);
  }
  get_control_block().atomic_batch = {state.waiting.empty() ? kMaxAtomicBatchSize
                                                            : kMaxTimedBatchSize};
}

void end_atomic_batch(ScheduleState& state) {
  state.progress.batched_operation_count +=
      std::exchange(get_control_block().atomic_batch, {}).operation_count;
}

}  // namespace heddle::runtime
