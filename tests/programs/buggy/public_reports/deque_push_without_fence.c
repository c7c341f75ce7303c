// A work-stealing deque publishes its bottom index without a release fence after the task's store.
// Report: https://github.com/charmplusplus/charm/issues/1345
// outcomes: pass data_race
// minimum_preemptions: 0
#include "test_threads.h"

static int top_index, bottom_index;
int tasks[2], stolen_task;

static void push_tasks(void) {
  for (int index = 0; index < 2; ++index) {
    tasks[index] = index + 1;  // finding
#ifdef FIXED
    __sync_synchronize();
#endif
    __atomic_store_n(&bottom_index, index + 1, __ATOMIC_RELAXED);
  }
}

static void steal_tasks(void) {
  for (;;) {
    int index = __atomic_load_n(&top_index, __ATOMIC_ACQUIRE);
    if (index >= __atomic_load_n(&bottom_index, __ATOMIC_ACQUIRE)) return;
    int task = tasks[index];  // finding
    if (__sync_bool_compare_and_swap(&top_index, index, index + 1)) stolen_task = task;
  }
}

int main(void) { RUN_THREADS(push_tasks, steal_tasks); }
