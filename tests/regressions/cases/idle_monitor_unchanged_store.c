// Correct. Usage: TICK_COUNT MONITOR_COUNT MODE. Main stores an unchanged value (s), fails a CAS
// (c) or loads (l) at each tick.
#include <assert.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <unistd.h>

static atomic_int should_stop, is_healthy = 1;
static void* run_monitor(void* unused) {
  while (!should_stop) {
    assert(is_healthy);
    usleep(10000);
  }
  return unused;
}
int main(int argc, char** argv) {
  pthread_t threads[4];
  int count = atoi(argv[2]);
  for (int i = 0; i < count; ++i) pthread_create(&threads[i], 0, run_monitor, 0);
  for (int i = 0; i < atoi(argv[1]); ++i) {
    usleep(53000);
    int expected = 0;
    if (argv[3][0] == 's')
      is_healthy = 1;
    else if (argv[3][0] == 'c')
      atomic_compare_exchange_strong(&is_healthy, &expected, 1);
    else
      assert(is_healthy);
  }
  should_stop = 1;
  for (int i = 0; i < count; ++i) pthread_join(threads[i], 0);
}
