// pthread_self equals the creator's handle, and kernel thread IDs are distinct.
#include <unistd.h>

#include "test_threads.h"

static pthread_t child_handle;
static pid_t child_id;

static void record_identity(void) {
  child_handle = pthread_self();
  child_id = gettid();
}

int main(void) {
  const pthread_t thread = start_thread(record_identity);
  assert(!pthread_equal(thread, pthread_self()));
  join_thread(thread);
  assert(pthread_equal(thread, child_handle));
  assert(child_id != gettid());
  assert(getpid() == gettid());
}
