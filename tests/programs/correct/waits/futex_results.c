// A timed futex wait is woken (0), finds another value (EAGAIN) or times out (ETIMEDOUT).
// results: 0 11 110
#include <errno.h>

#include "test_futex.h"
#include "test_result.h"
#include "test_threads.h"

static atomic_int word;

static void set_word(void) {
  word = 1;
  wake_futex(&word, 1);
}

int main(void) {
  const struct timespec timeout = {.tv_sec = 3600};
  start_thread(set_word);
  return report_result(wait_on_futex(&word, 0, &timeout) == 0 ? 0 : errno);
}
