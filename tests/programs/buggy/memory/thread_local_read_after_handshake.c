// Main lets a thread end, and reads its thread-local variable in the same step.
// outcomes: use_after_free
#include "test_threads.h"

_Thread_local int count;
int* _Atomic published;
atomic_bool may_end;

static void publish_count(void) {
  published = &count;
  while (!may_end) {
  }
}

int main(void) {
  const pthread_t thread = start_thread(publish_count);
  int* pointer = NULL;
  while ((pointer = published) == NULL) {
  }
  may_end = true;
  const int observed = *pointer;  // finding
  join_thread(thread);
  return observed;
}
