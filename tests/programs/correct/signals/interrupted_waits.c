// A handler interrupts a sleep, a semaphore wait and a read, but no lock.
// bound: 1
#include <errno.h>
#include <semaphore.h>
#include <signal.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include "test_threads.h"

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static sem_t never_posted, handled;
static atomic_bool is_locking;

static void handle_signal(int number) { sem_post(&handled); }

static void wait_in_each_way(void) {
  struct timespec remaining = {0};
  eventfd_t value;
  assert(nanosleep(&(struct timespec){4000000000}, &remaining) == -1 && errno == EINTR);
  assert(remaining.tv_sec > 0);
  assert(sem_wait(&never_posted) == -1 && errno == EINTR);
  assert(eventfd_read(eventfd(0, 0), &value) == -1 && errno == EINTR);
  is_locking = true;
  assert(pthread_mutex_lock(&mutex) == 0);
}

int main(void) {
  sem_init(&never_posted, 0, 0);
  sem_init(&handled, 0, 0);
  sigaction(SIGUSR1, &(struct sigaction){.sa_handler = handle_signal}, NULL);
  pthread_mutex_lock(&mutex);
  const pthread_t thread = start_thread(wait_in_each_way);
  for (bool is_last = false; !is_last;) {
    usleep(1000);
    is_last = is_locking;
    pthread_kill(thread, SIGUSR1);
    sem_wait(&handled);
  }
  pthread_mutex_unlock(&mutex);
  join_thread(thread);
}
