// The status flags are dead after a callback, and translated code leaves other values in them than
// native code. The hook preserves them, but they must not decide when the loop counts as a spin.
#include "test_threads.h"

static int is_ready;
static _Alignas(4096) int* volatile flag = &is_ready;
static _Alignas(4096) volatile int poll_count;

static void set_flag(void) { __atomic_store_n(&is_ready, 1, __ATOMIC_RELEASE); }

static void wait_for_flag(void) {
  while (true) {
    int value;
    __asm__ volatile("movl (%1), %0" : "=a"(value) : "a"(flag) : "memory");
    if (value != 0) break;
    if (poll_count == 3) continue;
    ++poll_count;
    (void)flag;  // Only after these iterations are the bytes of `flag` marked already.
  }
}

int main(void) { RUN_THREADS(set_flag, wait_for_flag); }
