// A loop of signals or futex wakes is a spin only until a thread waits. Main's sleeps keep a thread
// enabled.
// bound: 1
// settings: max_steps = 5000
#include "test_futex.h"
#include "test_threads.h"

pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
pthread_cond_t condition = PTHREAD_COND_INITIALIZER;
int futex_word;
atomic_int wakeup_count;
int sleep_count;

static void send_wakeups(void) {
  while (wakeup_count == 0) pthread_cond_signal(&condition);
  while (wakeup_count == 1) wake_futex(&futex_word, 1);
}

static void count_wakeups(void) {
  pthread_mutex_lock(&mutex);
  pthread_cond_wait(&condition, &mutex);
  pthread_mutex_unlock(&mutex);
  ++wakeup_count;
  wait_on_futex(&futex_word, 0, NULL);
  ++wakeup_count;
}

int main(void) {
  start_thread(send_wakeups);
  start_thread(count_wakeups);
  for (; wakeup_count != 2; ++sleep_count) usleep(1000);
}
