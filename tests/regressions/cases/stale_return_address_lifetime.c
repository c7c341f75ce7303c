// A correct test. Two test cases with different frame sizes call a function that has an aligned
// local variable. The second case passes a local variable to a thread, and joins that thread before
// it returns.
#include <assert.h>
#include <pthread.h>
#include <stdatomic.h>

#ifdef FIXED
#define ALIGNMENT 8
#else
#define ALIGNMENT 1024
#endif

static atomic_long event_count;

static __attribute__((noipa)) void count_event(void) {
  _Alignas(ALIGNMENT) volatile long increment = 1;
  event_count += increment;
}

static void* store_result(void* result) {
  *(long*)result = 1;
  return 0;
}

static __attribute__((noipa)) int run_sequential_case(void) {
  volatile long counts[3] = {1, 2, 3};
  count_event();
  return counts[0] == 1;
}

static __attribute__((noipa)) int run_task(char* error_message) {
  long result = 0;
  pthread_t thread;
  pthread_create(&thread, 0, store_result, &result);
  ++event_count;
  count_event();
  pthread_join(thread, 0);
  if (result != 1) error_message[0] = 0;
  return result == 1;
}

static __attribute__((noipa)) int run_concurrent_case(void) {
  char error_message[128];
  return run_task(error_message);
}

static int (*volatile cases[2])(void) = {run_sequential_case, run_concurrent_case};
static volatile int case_count = 2;

int main(void) {
  long result = 0;
  pthread_t thread;
  pthread_create(&thread, 0, store_result, &result);
  pthread_join(thread, 0);
  for (int index = 0; index < case_count; ++index) assert(cases[index]());
}
