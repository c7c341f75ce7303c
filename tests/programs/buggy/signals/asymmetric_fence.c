// A compiler barrier in one thread needs membarrier in the other; an ordinary fence is not enough.
// outcomes: pass assertion
#include <linux/membarrier.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "test_threads.h"

static atomic_int is_reading, is_reclaiming;
static int saw_reclaimer, saw_reader;

static void enter_reader(void) {
  atomic_store_explicit(&is_reading, 1, memory_order_relaxed);
  atomic_signal_fence(memory_order_seq_cst);
  saw_reclaimer = atomic_load_explicit(&is_reclaiming, memory_order_relaxed);
}

static void enter_reclaimer(void) {
  atomic_store_explicit(&is_reclaiming, 1, memory_order_relaxed);
#ifdef FIXED
  assert(syscall(SYS_membarrier, MEMBARRIER_CMD_PRIVATE_EXPEDITED, 0, 0) == 0);
#else
  atomic_thread_fence(memory_order_seq_cst);
#endif
  saw_reader = atomic_load_explicit(&is_reading, memory_order_relaxed);
}

int main(void) {
  assert(syscall(SYS_membarrier, MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED, 0, 0) == 0);
  RUN_THREADS(enter_reader, enter_reclaimer);
  assert(saw_reclaimer || saw_reader);  // finding
}
