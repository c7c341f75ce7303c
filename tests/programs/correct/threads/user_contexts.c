// Steps on a coroutine's stack, which swapcontext enters.
// The steps give 3, 9 and 20 schedules. In the others, one thread reuses the block of the other.
// schedule_counts: 3 12 26
#include <ucontext.h>

#include "test_threads.h"

static atomic_int counter;

static void increment_counter(void) { ++counter; }

static void run_coroutine(void) {
  ucontext_t caller, coroutine;
  getcontext(&coroutine);
  coroutine.uc_stack = (stack_t){.ss_sp = malloc(1 << 16), .ss_size = 1 << 16};
  coroutine.uc_link = &caller;
  makecontext(&coroutine, increment_counter, 0);
  swapcontext(&caller, &coroutine);
  free(coroutine.uc_stack.ss_sp);
  ++counter;
}

int main(void) {
  RUN_THREADS(run_coroutine, run_coroutine);
  assert(counter == 4);
}
