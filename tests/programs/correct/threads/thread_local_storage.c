// Thread-local variables and errno are per thread and fresh in each schedule.
// schedule_counts: 3 9 20
#include <errno.h>

#include "test_threads.h"

_Thread_local int thread_value = 7;
static atomic_int counter;

static void check_storage(void) {
  assert(thread_value == 7);
  const int ticket = ++counter;
  thread_value = errno = ticket;
  ++counter;
  assert(thread_value == ticket && errno == ticket);
}

int main(void) {
  RUN_THREADS(check_storage, check_storage);
  assert(thread_value++ == 7);
}
