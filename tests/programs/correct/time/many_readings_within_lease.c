// The readings of a long setup, and those of a scan that changes nothing, stay short.
// bound: 0
#include "test_deadline.h"
#include "test_threads.h"

enum { ROW_COUNT = 8000 };
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
long expiry_times_us[ROW_COUNT];

static void check_rows(void) {
  for (int row = 0; row < 200; ++row) {
    pthread_mutex_lock(&mutex);
    assert(read_time_us() < expiry_times_us[row]);
    pthread_mutex_unlock(&mutex);
  }
}

int main(void) {
  for (int row = 0; row < ROW_COUNT; ++row) expiry_times_us[row] = read_time_us() + 100000;
  RUN_THREADS(check_rows);
}
