// A thread polls a robust mutex until its owner ends, and main waits for that up to 30 s. The test
// is correct. With -DFIXED, the owner unlocks the mutex.
#include <assert.h>
#include <errno.h>
#include <pthread.h>
#include <semaphore.h>
#include <time.h>
#include <unistd.h>

static pthread_mutex_t mutex;
static sem_t is_held, has_recovered;

static void* hold_mutex(void* unused) {
  pthread_mutex_lock(&mutex);
  sem_post(&is_held);
  usleep(5000);
#ifdef FIXED
  pthread_mutex_unlock(&mutex);
#endif
  return unused;
}

static void* recover_mutex(void* unused) {
  sem_wait(&is_held);
  while (pthread_mutex_trylock(&mutex) == EBUSY) usleep(100);
  sem_post(&has_recovered);
  return unused;
}

int main(void) {
  pthread_mutexattr_t attributes;
  pthread_mutexattr_init(&attributes);
  pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
  pthread_mutex_init(&mutex, &attributes);
  sem_init(&is_held, 0, 0);
  sem_init(&has_recovered, 0, 0);
  pthread_t owner, recoverer;
  pthread_create(&owner, NULL, hold_mutex, NULL);
  pthread_create(&recoverer, NULL, recover_mutex, NULL);
  struct timespec deadline;
  clock_gettime(CLOCK_REALTIME, &deadline);
  deadline.tv_sec += 30;
  assert(sem_timedwait(&has_recovered, &deadline) == 0);
  pthread_join(owner, NULL);
  pthread_join(recoverer, NULL);
}
