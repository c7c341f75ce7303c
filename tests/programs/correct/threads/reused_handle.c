// A new thread may get the pthread_t of a joined thread, and can then be named and joined by it.
// results: 0 1
// schedule_counts: 1 1 0
#include <string.h>

#include "test_result.h"
#include "test_threads.h"

pthread_t owner;

static void become_owner(void) {
  char name[16];
  owner = pthread_self();
  pthread_getname_np(owner, name, sizeof name);
  assert(strcmp(name, "owner") != 0);
  pthread_setname_np(owner, "owner");
}

int main(void) {
  RUN_THREADS(become_owner);
  const pthread_t first_owner = owner;
  const pthread_t thread = start_thread(become_owner);
  join_thread(thread);
  assert(pthread_equal(thread, owner));
  return report_result(pthread_equal(first_owner, owner) != 0);
}
