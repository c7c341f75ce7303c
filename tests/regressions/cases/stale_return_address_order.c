// Two handlers with different frame sizes call one function whose frame is aligned, so it has the
// same stack pointer below both. The order of the handlers depends on the schedule.
#include <pthread.h>
#include <stdatomic.h>
#include <time.h>

#ifdef FIXED
#define ALIGNMENT 8
#else
#define ALIGNMENT 256
#endif

static atomic_int order, progress;

static __attribute__((noipa)) long read_time(void) {
  _Alignas(ALIGNMENT) struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec;
}

static __attribute__((noipa)) long run_small_handler(void) { return read_time() + 1; }

static __attribute__((noipa)) long run_large_handler(void) {
  volatile char scratch[48];
  scratch[0] = 2;
  return read_time() + scratch[0];
}

static long (*volatile handlers[2])(void) = {run_small_handler, run_large_handler};
static volatile int handler_count = 2;

static void* run_handlers(void* argument) {
  const int first_index = order;
  for (int index = 0; index < handler_count; ++index) {
    handlers[(first_index + index) % 2]();
    ++progress;
  }
  return argument;
}

int main(void) {
  time(0);
  pthread_t thread;
  pthread_create(&thread, 0, run_handlers, 0);
  order = 1;
  pthread_join(thread, 0);
}
