// Constructors and atexit handlers are scheduled like main.
// schedule_counts: 3 5 7
#include "test_threads.h"

static pthread_t threads[2];
static atomic_int counter;

static void increment_counter(void) { ++counter; }

static void join_threads(void) {
  join_thread(threads[0]);
  join_thread(threads[1]);
}

__attribute__((constructor)) static void start_threads(void) {
  threads[0] = start_thread(increment_counter);
  threads[1] = start_thread(increment_counter);
}

int main(void) { atexit(join_threads); }
