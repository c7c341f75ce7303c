// CPU clocks stand still in a sleep, and a thread's clock while another thread polls its own.
// bound: 1
#include <time.h>
#include <unistd.h>

#include "test_threads.h"

static long get_time_ms(clockid_t clock) {
  struct timespec now;
  assert(clock_gettime(clock, &now) == 0);
  return now.tv_sec * 1000 + now.tv_nsec / 1000000;
}

static void use_cpu_time(void) {
  while (get_time_ms(CLOCK_THREAD_CPUTIME_ID) < 100) {
  }
}

int main(void) {
  clockid_t thread_clock;
  assert(pthread_getcpuclockid(pthread_self(), &thread_clock) == 0);
  for (int index = 0; index < 40; ++index) {
    sleep(1);
    assert(get_time_ms(CLOCK_PROCESS_CPUTIME_ID) == 0);
  }
  RUN_THREADS(use_cpu_time);
  assert(get_time_ms(CLOCK_PROCESS_CPUTIME_ID) >= 100);
  assert(get_time_ms(thread_clock) == 0 && get_time_ms(CLOCK_THREAD_CPUTIME_ID) == 0);
}
