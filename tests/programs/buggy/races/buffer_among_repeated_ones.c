// Repeated writes to other buffers do not hide the race on the buffer that was written first.
// outcomes: data_race
// bound: 1
#include <string.h>

#include "test_threads.h"

enum { kBufferSize = 4 * 4096 };

_Alignas(4096) char buffers[4][kBufferSize];
size_t buffer_size = kBufferSize;
static atomic_int round_count;

static void fill_buffers(void) {
  memset(buffers[0], 1, buffer_size);
  atomic_fetch_add_explicit(&round_count, 1, memory_order_relaxed);
  memset(buffers[2], 1, buffer_size);  // finding
  for (int round = 0; round < 4; ++round) {
    atomic_fetch_add_explicit(&round_count, 1, memory_order_relaxed);
    memset(buffers[round % 2 == 0 ? 0 : 3], round, buffer_size);
  }
}

static void fill_one_buffer(void) { memset(buffers[2], 2, buffer_size); }  // finding

int main(void) { RUN_THREADS(fill_buffers, fill_one_buffer); }
