// More children than thread numbers, each with a thread, a grandchild and blocks on the heap.
// bound: 0
// settings: max_switches = 0
#include <string.h>

#include "test_processes.h"

static char* blocks[2];
static atomic_int use_count;

static void replace_block(int index) {
  assert(blocks[index][99] == 'x');
  free(blocks[index]);
  blocks[index] = memset(malloc(100), 'x', 100);
  assert(*(int*)calloc(1, 40) == 0);
  ++use_count;
}

static void replace_first_block(void) { replace_block(0); }

static void run_child(void) {
  const pthread_t thread = start_thread(replace_first_block);
  replace_block(1);
  join_thread(thread);
  const pid_t grandchild = start_child(replace_first_block);
  memset(malloc(40), 'y', 40);
  join_child(grandchild);
  assert(use_count == 2);
}

int main(void) {
  for (int index = 0; index < 2; ++index) blocks[index] = memset(malloc(100), 'x', 100);
  for (int count = 0; count < 200; ++count) join_child(start_child(run_child));
}
