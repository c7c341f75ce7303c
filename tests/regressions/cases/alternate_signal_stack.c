// Handlers with SA_ONSTACK run on the alternate stack, and stay within one of the usual SIGSTKSZ.
#include <setjmp.h>
#include <signal.h>
#include <unistd.h>

#include "test_threads.h"

enum { kStackSize = 8192 };
static _Thread_local char* guard_bytes;  // The stack follows kStackSize of them.
static sigjmp_buf return_point;
static atomic_int signal_count;
static int descriptors[2];

static void handle_signal(int signal_number) {
  stack_t stack;
  assert((size_t)((char*)&stack - (guard_bytes + kStackSize)) < kStackSize);
  assert(sigaltstack(NULL, &stack) == 0 && stack.ss_flags == SS_ONSTACK);
  assert(write(descriptors[1], "x", 1) == 1);
  ++signal_count;
  if (signal_number == SIGUSR1) return;
  raise(SIGUSR1);
  while (signal_count < 3) {
  }
  siglongjmp(return_point, 1);
}

static void raise_on_alternate_stack(int signal_number) {
  guard_bytes = calloc(2, kStackSize);
  sigaltstack(&(stack_t){.ss_sp = guard_bytes + kStackSize, .ss_size = kStackSize}, NULL);
  if (signal_number == SIGUSR1) {
    raise(signal_number);
  } else if (sigsetjmp(return_point, 1) == 0) {
    raise(signal_number);
  }
  assert(sigaltstack(&(stack_t){.ss_flags = SS_DISABLE}, NULL) == 0);
  for (int index = 0; index < kStackSize; ++index) assert(guard_bytes[index] == 0);
  free(guard_bytes);
}

static void run_thread(void) { raise_on_alternate_stack(SIGUSR1); }

int main(void) {
  assert(pipe(descriptors) == 0);
  const struct sigaction action = {.sa_handler = handle_signal, .sa_flags = SA_ONSTACK};
  sigaction(SIGUSR1, &action, NULL);
  sigaction(SIGUSR2, &action, NULL);
  const pthread_t thread = start_thread(run_thread);
  raise_on_alternate_stack(SIGUSR2);
  join_thread(thread);
}
