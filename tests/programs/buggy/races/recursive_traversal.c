// A race in a recursive function is one finding, although it has 16,384 distinct stacks.
// outcomes: data_race
// bound: 0
// schedule_counts: 1
#include "test_threads.h"

volatile int visit_count;
volatile int observed_count;

__attribute__((noinline)) static int visit_subtree(int depth) {
  if (depth == 0) return visit_count = 1;  // finding
  const volatile int left = visit_subtree(depth - 1);
  const volatile int right = visit_subtree(depth - 1);
  return left + right;
}

static void visit_tree(void) { visit_subtree(14); }

int main(void) {
  const pthread_t thread = start_thread(visit_tree);
  observed_count = visit_count;  // finding
  join_thread(thread);
}
