// EAGAIN shows that this thread has read another value than 0, so by coherence it cannot read 0
// afterwards.
#define _GNU_SOURCE
#include <assert.h>
#include <errno.h>
#include <linux/futex.h>
#include <pthread.h>
#include <stdatomic.h>
#include <sys/syscall.h>
#include <unistd.h>

static atomic_int is_ready;

static void* publish_state(void* unused) {
#ifdef FIXED
  is_ready = 1;
#else
  atomic_store_explicit(&is_ready, 1, memory_order_release);
#endif
  syscall(SYS_futex, &is_ready, FUTEX_WAKE_PRIVATE, 1, NULL, NULL, 0);
  return unused;
}

int main(void) {
  pthread_t thread;
  pthread_create(&thread, NULL, publish_state, NULL);
  if (syscall(SYS_futex, &is_ready, FUTEX_WAIT_PRIVATE, 0, NULL, NULL, 0) != 0 && errno == EAGAIN)
    assert(is_ready);
  pthread_join(thread, NULL);
}
