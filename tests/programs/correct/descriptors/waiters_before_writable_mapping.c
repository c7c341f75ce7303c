// Two clients wait on a futex in read-only mappings, before a writable mapping of it exists.
// fallback: a change of memory mappings
// bound: 0
#include <limits.h>
#include <linux/futex.h>
#include <sys/syscall.h>

#include "test_shared_memory.h"

static void wait_for_message(void) {
  int* words = map_second_page(1, PROT_READ);
  while (__atomic_load_n(words, __ATOMIC_ACQUIRE) == 0)
    syscall(SYS_futex, words, FUTEX_WAIT, 0, NULL);
  assert(words[1] == 42);
}

static void send_message(void) {
  int* words = map_second_page(0, PROT_READ | PROT_WRITE);
  words[1] = 42;
  __atomic_store_n(words, 1, __ATOMIC_RELEASE);
  syscall(SYS_futex, words, FUTEX_WAKE, INT_MAX);
}

int main(void) {
  create_shared_file();
  RUN_THREADS(wait_for_message, wait_for_message, send_message);
}
