// A loop that polls, writes and reads the clock yields before its readings add up to a long stall.
// bound: 0
#include <time.h>

#include "test_threads.h"

static atomic_bool is_ready;
volatile long poll_count;

static void set_ready(void) { is_ready = true; }

int main(void) {
  start_thread(set_ready);
  for (const time_t start = time(NULL); !is_ready; ++poll_count) assert(time(NULL) < start + 2);
}
