// The deviation that suspends reuse does not make a program exceed its memory limit.
// settings: memory_limit_mib = 64
// bound: 1
#include "test_threads.h"

void* _Atomic buffer;

static void replace_buffers(void) {
  for (int index = 0; index < 100; ++index) free(atomic_exchange(&buffer, malloc(1 << 20)));
}

int main(void) { RUN_THREADS(replace_buffers); }
