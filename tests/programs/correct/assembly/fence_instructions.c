// Fences in inline assembly order relaxed atomic operations.
#include "test_threads.h"

static atomic_bool is_ready;
static int message;

static void send_message(void) {
  message = 1;
  __asm__ volatile("mfence" : : : "memory");
  atomic_store_explicit(&is_ready, true, memory_order_relaxed);
}

static void receive_message(void) {
  if (!atomic_load_explicit(&is_ready, memory_order_relaxed)) return;
  __asm__ volatile("lock; orl $0, (%%rsp)" : : : "memory", "cc");
  assert(message == 1);
}

int main(void) { RUN_THREADS(send_message, receive_message); }
