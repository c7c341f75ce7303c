// A handler runs on an alternate stack in a local array, and the frames below that stay live.
#include <signal.h>

#include "test_threads.h"

static atomic_int* shared_count;

static void increment_count(void) { ++*shared_count; }

static void handle_signal(int signal_number) {
  stack_t stack;
  assert(sigaltstack(NULL, &stack) == 0 && stack.ss_flags == SS_ONSTACK);
  *shared_count += signal_number == SIGUSR1;
}

static __attribute__((noinline)) void raise_beside_thread(void) {
  atomic_int count = 0;
  shared_count = &count;
  const pthread_t thread = start_thread(increment_count);
  raise(SIGUSR1);
  join_thread(thread);
  assert(count == 2);
}

int main(void) {
  char stack[32768];
  sigaltstack(&(stack_t){.ss_sp = stack, .ss_size = sizeof stack}, NULL);
  const struct sigaction action = {.sa_handler = handle_signal, .sa_flags = SA_ONSTACK};
  sigaction(SIGUSR1, &action, NULL);
  raise_beside_thread();
  sigaltstack(&(stack_t){.ss_flags = SS_DISABLE}, NULL);
}
