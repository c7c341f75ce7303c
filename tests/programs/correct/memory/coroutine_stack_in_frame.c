// The frames below a coroutine's stack stay live if that stack is a local array.
#include <ucontext.h>

#include "test_threads.h"

static ucontext_t caller, coroutine;
static int* volatile shared_value;

static void increment_value(void) { ++*shared_value; }

static void run_coroutine(void) { RUN_THREADS(increment_value); }

__attribute__((noinline)) static void call_on_stack(char* stack, size_t size) {
  int value = 0;
  shared_value = &value;
  getcontext(&coroutine);
  coroutine.uc_stack = (stack_t){.ss_sp = stack, .ss_size = size};
  coroutine.uc_link = &caller;
  makecontext(&coroutine, run_coroutine, 0);
  swapcontext(&caller, &coroutine);
  assert(value == 1);
}

int main(void) {
  char stack[65536];
  call_on_stack(stack, sizeof stack);
}
