// Two handlers with different frame sizes call a function that has an aligned local variable, so
// that function has the same stack pointer below both. A delay of 1 s before the second reading
// fails the assertion.
#include <assert.h>
#include <pthread.h>
#include <time.h>

#ifdef FIXED
#define ALIGNMENT 8
#else
#define ALIGNMENT 256
#endif

static __attribute__((noipa)) long read_time_ms(void) {
  _Alignas(ALIGNMENT) struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000 + time.tv_nsec / 1000000;
}

static __attribute__((noipa)) long acquire_lease(void) { return read_time_ms() + 500; }

static __attribute__((noipa)) long use_lease(void) {
  volatile char scratch[48];
  scratch[0] = 0;
  return read_time_ms() + scratch[0];
}

static long (*volatile handlers[2])(void) = {acquire_lease, use_lease};
static volatile int handler_count = 2;

static void* run_handlers(void* argument) {
  long times_ms[2] = {0};
  for (int index = 0; index < handler_count; ++index) times_ms[index] = handlers[index]();
  assert(times_ms[1] < times_ms[0]);
  return argument;
}

int main(void) {
  time(0);
  pthread_t thread;
  pthread_create(&thread, 0, run_handlers, 0);
  pthread_join(thread, 0);
}
