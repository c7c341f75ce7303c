// A program that announces its fibers to ThreadSanitizer links, and its fibers do not race.
// schedule_counts: 3 5 7
// settings: leak_check = false
#include <sanitizer/common_interface_defs.h>
#include <sanitizer/tsan_interface.h>
#include <ucontext.h>

#include "test_threads.h"

static atomic_int fiber_count;
static _Thread_local void* thread_fiber;

static void run_fiber(void) {
  ++fiber_count;
  __tsan_switch_to_fiber(thread_fiber, 0);
}

static void start_fiber(void) {
  ucontext_t thread_context, fiber_context;
  getcontext(&fiber_context);
  fiber_context.uc_stack = (stack_t){.ss_sp = malloc(65536), .ss_size = 65536};
  fiber_context.uc_link = &thread_context;
  makecontext(&fiber_context, run_fiber, 0);

  thread_fiber = __tsan_get_current_fiber();
  void* fiber = __tsan_create_fiber(0);
  assert(fiber != NULL && thread_fiber != NULL);
  __tsan_set_fiber_name(fiber, "fiber");
  __tsan_switch_to_fiber(fiber, 0);
  swapcontext(&thread_context, &fiber_context);
  __tsan_destroy_fiber(fiber);
}

int main(void) {
  __sanitizer_set_death_callback(__sanitizer_print_stack_trace);
  RUN_THREADS(start_fiber, start_fiber);
  assert(fiber_count == 2);
}
