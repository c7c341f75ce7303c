// The futex is woken before its word changes.
// outcomes: pass deadlock
#include "test_futex.h"
#include "test_threads.h"

static atomic_int word;

static void wait_for_word(void) {
  while (word == 0) wait_on_futex(&word, 0, NULL);
}

static void set_word(void) {
  wake_futex(&word, 1);
  word = 1;
}

int main(void) { RUN_THREADS(wait_for_word, set_word); }
