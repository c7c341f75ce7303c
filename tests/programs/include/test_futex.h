#pragma once

#include <linux/futex.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static inline long wait_on_futex(void* word, int expected, const struct timespec* timeout) {
  return syscall(SYS_futex, word, FUTEX_WAIT_PRIVATE, expected, timeout, NULL, 0);
}

static inline long wake_futex(void* word, int waiter_count) {
  return syscall(SYS_futex, word, FUTEX_WAKE_PRIVATE, waiter_count, NULL, NULL, 0);
}
