// A newer frame covers the argument without writing it, so the read has the same result before and
// after the return. Only the first order shows the bug, and it must not merge with the second.
// outcomes: pass use_after_free
#include "test_threads.h"

atomic_bool is_started;
int observed;

static void* read_argument(void* argument) {
  observed = *(int*)argument;  // finding
  return NULL;
}

__attribute__((noinline)) static pthread_t start_reader(void) {
  int arguments[256] = {0};
  pthread_t thread;
  pthread_create(&thread, NULL, read_argument, &arguments[128]);
  is_started = true;
  return thread;
}

__attribute__((noinline)) static void join_reader(pthread_t thread) {
  void* results[512];
  pthread_join(thread, results);
}

static void do_nothing(void) {}

int main(void) {
  const pthread_t unrelated_thread = start_thread(do_nothing);  // Gives several passing schedules.
  join_reader(start_reader());
  join_thread(unrelated_thread);
}
