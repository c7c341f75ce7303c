// A thread reads its argument in the frame of a function that may have returned.
// outcomes: use_after_free
#include "test_threads.h"

atomic_bool is_started;
int observed;

static void* read_argument(void* argument) {
  observed = *(int*)argument;  // finding
  return NULL;
}

__attribute__((noinline)) static pthread_t start_reader(void) {
  int arguments[256] = {1};
  pthread_t thread;
  pthread_create(&thread, NULL, read_argument, arguments);
  is_started = true;
  return thread;
}

int main(void) { join_thread(start_reader()); }
