// promise::set_value_at_thread_exit makes the future ready by an atomic store inside libstdc++,
// which is not instrumented. A release operation before it supplies the step and the happens-before
// edge.

#include <memory>
#include <utility>

#include "runtime/guest/host_calls.h"

namespace heddle::runtime {

// The layouts of __future_base::_State_baseV2 and its _Make_ready, which <future> fixes.
struct FutureState {
  void* virtual_table;
  void* result;
  uint32_t status;
};

// The layout of std::_Sp_counted_base.
struct SharedCounts {
  void* virtual_table;
  int use_count;
  int weak_count;
};

struct ThreadExitAction {
  ThreadExitAction* next;
  void (*run_action)(ThreadExitAction*);
  FutureState* state;
  SharedCounts* counts;
};

extern "C" Word __tsan_atomic32_fetch_or(volatile void* object, uint32_t value, int order);
extern "C" Word __tsan_atomic32_fetch_sub(volatile void* object, uint32_t value, int order);

namespace {

bool decrement_to_zero(int& count) {
  return static_cast<uint32_t>(__tsan_atomic32_fetch_sub(&count, 1, __ATOMIC_ACQ_REL)) == 1;
}

void release_future_state(SharedCounts& counts) {
  auto& control_block = reinterpret_cast<std::_Sp_counted_base<>&>(counts);
  if (!decrement_to_zero(counts.use_count)) return;
  control_block._M_dispose();
  if (decrement_to_zero(counts.weak_count)) control_block._M_destroy();
}

}  // namespace

HEDDLE_EXPORT void register_ready_action(ThreadExitAction* action) asm(HEDDLE_READY_ACTION_SYMBOL);

void register_ready_action(ThreadExitAction* action) {
  guest_configuration.libc.register_ready_action(action);
  guest_process.make_future_ready = std::exchange(action->run_action, [](ThreadExitAction* action) {
    SharedCounts& counts = *action->counts;
    if (counts.use_count == 0) return guest_process.make_future_ready(action);
    // This keeps the library's own release, which acquires nothing, from being the last.
    ++counts.use_count;
    __tsan_atomic32_fetch_or(&action->state->status, 0, __ATOMIC_RELEASE);
    call_service(Service::kReportChange, &action->state->status);
    guest_process.make_future_ready(action);
    release_future_state(counts);
  });
}

}  // namespace heddle::runtime
