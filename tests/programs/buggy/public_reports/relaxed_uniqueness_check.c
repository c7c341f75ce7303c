// A relaxed load of a reference count does not order a write after the other owner's last read.
// Report: https://github.com/rust-lang/rust/issues/51780
// outcomes: data_race
#include "test_threads.h"

static atomic_int reference_count = 2;
int payload = 1;

static void read_and_release(void) {
  assert(payload > 0);  // finding
  atomic_fetch_sub_explicit(&reference_count, 1, memory_order_release);
}

static void write_when_unique(void) {
  while (atomic_load_explicit(&reference_count, memory_order_relaxed) > 1) __builtin_ia32_pause();
#ifdef FIXED
  atomic_thread_fence(memory_order_acquire);
#endif
  payload = 2;  // finding
}

int main(void) { RUN_THREADS(write_when_unique, read_and_release); }
