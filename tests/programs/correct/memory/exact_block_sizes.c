// All requested bytes are accessible after any sequence of reuse, growth and shrinking.
// bound: 0
// schedule_counts: 3
// settings: leak_check = false
#include <malloc.h>
#include <string.h>

#include "test_threads.h"

static void resize_blocks(void) {
  char* volatile blocks[4] = {NULL};
  unsigned seed = 1;
  for (int round = 0; round < 400; ++round) {
    char* volatile* block = &blocks[rand_r(&seed) % 4];
    const size_t limit = rand_r(&seed) % 4 == 0 ? 70000 : 100;
    const size_t size = 1 + rand_r(&seed) % limit;
    if (rand_r(&seed) % 2 == 0) {
      *block = realloc(*block, size);
    } else {
      free(*block);
      *block = memalign(1 << rand_r(&seed) % 14, size);
    }
    assert(malloc_usable_size(*block) == size);
    memset(*block, round, size);
  }
}

int main(void) { RUN_THREADS(resize_blocks, resize_blocks); }
