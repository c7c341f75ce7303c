// Readings differ if a system call or many accesses lie between them. A loop has one delay per call
// stack, so the children of the root are three delays.
// bound: 1
// schedule_counts: 1 3
#include <sched.h>

#include "test_deadline.h"
#include "test_threads.h"

volatile int round_count = 4, access_count;

static void measure_work(void) {
  for (int round = 0; round < round_count; ++round) {
    sched_yield();
    const long first_us = read_time_us();
    sched_yield();
    const long second_us = read_time_us();
    for (int index = 0; index < 1000; ++index) ++access_count;
    assert(first_us < second_us && second_us < read_time_us());
  }
}

int main(void) {
  read_time_us();
  RUN_THREADS(measure_work);
}
