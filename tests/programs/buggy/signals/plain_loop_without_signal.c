// A loop that polls for a signal is a hang if no thread sends one.
// bound: 0
// outcomes: hang
#include <signal.h>

#include "test_threads.h"

static volatile sig_atomic_t is_signalled;

static void handle_signal(int number) { is_signalled = 1; }

static void poll_flag(void) {
  while (!is_signalled) {  // finding
  }
}

int main(void) {
  signal(SIGUSR1, handle_signal);
  RUN_THREADS(poll_flag);
}
