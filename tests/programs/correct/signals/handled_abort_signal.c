// raise returns after a handler of SIGABRT does.
#include <signal.h>

#include "test_threads.h"

static atomic_int signal_count;

static void handle_signal(int number) { ++signal_count; }

static void raise_abort_signal(void) { raise(SIGABRT); }

int main(void) {
  signal(SIGABRT, handle_signal);
  RUN_THREADS(raise_abort_signal);
  assert(signal_count == 1);
}
