// Relaxed atomics give a stale read through a second mapping of anonymous shared memory.
// outcomes: pass assertion
// bound: 1
#include <sys/mman.h>

#include "test_threads.h"

static atomic_int *written_words, *read_words;

static void send_message(void) {
  atomic_store_explicit(&written_words[1], 42, memory_order_relaxed);
  atomic_store_explicit(&written_words[0], 1, memory_order_relaxed);
}

static void receive_message(void) {
  if (atomic_load_explicit(&read_words[0], memory_order_relaxed) == 0) return;
  assert(atomic_load_explicit(&read_words[1], memory_order_relaxed) == 42);  // finding
}

int main(void) {
  written_words = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  read_words = mremap(written_words, 0, 4096, MREMAP_MAYMOVE);
  RUN_THREADS(send_message, receive_message);
}
