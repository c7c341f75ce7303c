// promise::set_value_at_thread_exit makes the future ready by an atomic store inside libstdc++,
// which is not instrumented. A release operation before it supplies the step and the happens-before
// edge.

#include <utility>

#include "runtime/guest/host_calls.h"

namespace heddle::runtime {

// The layouts of __future_base::_State_baseV2 and its _Make_ready, which <future> fixes.
struct FutureState {
  void* virtual_table;
  void* result;
  uint32_t status;
};

struct ThreadExitAction {
  ThreadExitAction* next;
  void (*run_action)(ThreadExitAction*);
  FutureState* state;
  const struct {
    void* virtual_table;
    int use_count;
  } * control_block;
};

extern "C" Word __tsan_atomic32_fetch_or(volatile void* object, uint32_t value, int order);

HEDDLE_EXPORT void register_ready_action(ThreadExitAction* action) asm(HEDDLE_READY_ACTION_SYMBOL);

void register_ready_action(ThreadExitAction* action) {
  guest_configuration.libc.register_ready_action(action);
  guest_process.make_future_ready = std::exchange(action->run_action, [](ThreadExitAction* action) {
    if (action->control_block->use_count != 0)
      __tsan_atomic32_fetch_or(&action->state->status, 0, __ATOMIC_RELEASE);
    call_service(Service::kReportChange, &action->state->status);
    guest_process.make_future_ready(action);
  });
}

}  // namespace heddle::runtime
