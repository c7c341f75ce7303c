// A bounded loop of short timed waits runs to its end at the cost of one deviation.
// bound: 1
// outcomes: pass assertion
// minimum_preemptions: 1
#include "test_futex.h"
#include "test_threads.h"

static atomic_int word;

static void set_word(void) { word = 1; }

int main(void) {
  const struct timespec timeout = {.tv_nsec = 10000000};
  start_thread(set_word);
  for (int attempt = 0; attempt < 10; ++attempt) wait_on_futex(&word, 0, &timeout);
  assert(word == 1);  // finding
}
