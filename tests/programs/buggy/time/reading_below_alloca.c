// alloca gives the clock reading one stack pointer below two callers. The second reading has its
// own call stack, so it is delayed too.
// outcomes: pass assertion
// bound: 1
#include <alloca.h>
#include <stdint.h>
#include <time.h>

#include "test_threads.h"

static __attribute__((noinline)) long read_time_ms(void) {
  struct timespec* time = alloca((uintptr_t)__builtin_frame_address(0) % 4096 + sizeof *time);
  clock_gettime(CLOCK_MONOTONIC, time);
  return time->tv_sec * 1000 + time->tv_nsec / 1000000;
}

static long acquire_lease(void) { return read_time_ms() + 500; }

static long use_lease(void) {
  char unwritten_bytes[512];
  __asm__ volatile("" : : "r"(unwritten_bytes));
  return read_time_ms() + 1;
}

static long (*volatile handlers[2])(void) = {acquire_lease, use_lease};
static volatile int handler_count = 2;

static void run_handlers(void) {
  long times_ms[2] = {0};
  for (int index = 0; index < handler_count; ++index) times_ms[index] = handlers[index]();
  assert(times_ms[1] < times_ms[0]);  // finding
}

int main(void) {
  time(NULL);
  RUN_THREADS(run_handlers);
}
