// The root passes the step limit, but is a hang because its state repeats.
// settings: max_steps = 2000
// outcomes: hang
// status: incomplete
#include "test_threads.h"

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
bool is_ready;

static void wait_until_ready(void) {
  for (bool is_done = false; !is_done;) {
    pthread_mutex_lock(&mutex);
    is_done = is_ready;
    pthread_mutex_unlock(&mutex);
  }
}

int main(void) { RUN_THREADS(wait_until_ready, wait_until_ready); }
