// outcomes: data_race use_after_free
// The read is a use after free only if it precedes the second malloc, which writes no user byte.
// Otherwise it races with that allocation.
#include "test_threads.h"

enum { kBlockSize = 1 << 16 };

static char* volatile first_block;
static char* volatile second_block;
static volatile char result;

static void allocate_again(void) {
  static atomic_int step_count;
  atomic_fetch_add(&step_count, 1);
  atomic_fetch_add(&step_count, 1);
  second_block = malloc(kBlockSize);  // finding
}

static void read_first_block(void) {
  result = first_block[100];  // finding
}

int main(void) {
  first_block = malloc(kBlockSize);
  free(first_block);  // finding
  const pthread_t thread = start_thread(read_first_block);
  allocate_again();
  join_thread(thread);
}
