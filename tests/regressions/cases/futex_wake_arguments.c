// Linux takes the count of FUTEX_WAKE as an int, and wakes one waiter if it is below 1.
// A wake without FUTEX_PRIVATE_FLAG does not find a waiter that has the flag.
#define _GNU_SOURCE
#include <limits.h>
#include <linux/futex.h>
#include <pthread.h>
#include <stdatomic.h>
#include <sys/syscall.h>
#include <unistd.h>

#if defined(FIXED)
enum { kWaiterCount = 2, kWakeCommand = FUTEX_WAKE_PRIVATE, kWakeCount = INT_MAX };
#elif VARIANT == 1  // Deadlocks on Linux.
enum { kWaiterCount = 2, kWakeCommand = FUTEX_WAKE_PRIVATE, kWakeCount = (int)UINT_MAX };
#elif VARIANT == 2  // Deadlocks on Linux.
enum { kWaiterCount = 1, kWakeCommand = FUTEX_WAKE, kWakeCount = 1 };
#else               // Passes on Linux.
enum { kWaiterCount = 1, kWakeCommand = FUTEX_WAKE_PRIVATE, kWakeCount = 0 };
#endif

static atomic_int is_ready;

static void* wait_until_ready(void* unused) {
  while (!is_ready) syscall(SYS_futex, &is_ready, FUTEX_WAIT_PRIVATE, 0, NULL, NULL, 0);
  return unused;
}

int main(void) {
  pthread_t waiters[kWaiterCount];
  for (int index = 0; index < kWaiterCount; ++index)
    pthread_create(&waiters[index], NULL, wait_until_ready, NULL);
  usleep(100000);
  is_ready = 1;
  syscall(SYS_futex, &is_ready, kWakeCommand, kWakeCount, NULL, NULL, 0);
  for (int index = 0; index < kWaiterCount; ++index) pthread_join(waiters[index], NULL);
}
