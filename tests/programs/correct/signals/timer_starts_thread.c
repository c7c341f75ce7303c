// With SIGEV_THREAD, each expiration runs the function in a new thread, after the timer's setting.
// bound: 1
#include <assert.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <time.h>

sem_t expired;
pthread_t main_thread;
int round_number;

void count_expiration(union sigval value) {
  assert(value.sival_int == 7 && !pthread_equal(pthread_self(), main_thread));
  ++round_number;
  sem_post(&expired);
}

int main(void) {
  sem_init(&expired, 0, 0);
  main_thread = pthread_self();
  struct sigevent event = {.sigev_notify = SIGEV_THREAD, .sigev_value.sival_int = 7};
  event.sigev_notify_function = count_expiration;
  timer_t timer;
  assert(timer_create(CLOCK_MONOTONIC, &event, &timer) == 0);
  for (int index = 0; index < 2; ++index) {
    round_number = index;
    timer_settime(timer, 0, &(struct itimerspec){.it_value = {0, 1000000}}, NULL);
    sem_wait(&expired);
    assert(round_number == index + 1);
  }
  return timer_delete(timer);
}
