// A thread can run between the atexit handlers and process exit.
// outcomes: pass assertion
// minimum_preemptions: 1
#include "test_threads.h"

static atomic_bool is_closed;

static void close_log(void) { is_closed = true; }

static void use_log(void) {
  assert(!is_closed);  // finding
}

int main(void) {
  atexit(close_log);
  pthread_detach(start_thread(use_log));
}
