// Critical sections run in both orders.
// results: 12 21
#include "test_result.h"
#include "test_threads.h"

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static int digits;

static void append_digit(int digit) {
  pthread_mutex_lock(&mutex);
  digits = 10 * digits + digit;
  pthread_mutex_unlock(&mutex);
}

static void append_one(void) { append_digit(1); }

static void append_two(void) { append_digit(2); }

int main(void) {
  RUN_THREADS(append_one, append_two);
  return report_result(digits);
}
