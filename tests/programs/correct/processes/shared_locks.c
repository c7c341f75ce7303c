// A process-shared mutex, condition variable and semaphore order the plain accesses of two
// processes.
#include <semaphore.h>

#include "test_processes.h"

static struct {
  pthread_mutex_t mutex;
  pthread_cond_t condition;
  sem_t semaphore;
  int value;
} * shared;

static void run_child(void) {
  pthread_mutex_lock(&shared->mutex);
  shared->value = 1;
  pthread_cond_signal(&shared->condition);
  pthread_mutex_unlock(&shared->mutex);
  sem_wait(&shared->semaphore);
  assert(shared->value++ == 2);
}

int main(void) {
  shared = map_shared_memory(sizeof *shared);
  pthread_mutexattr_t mutex_attributes;
  pthread_mutexattr_init(&mutex_attributes);
  pthread_mutexattr_setpshared(&mutex_attributes, PTHREAD_PROCESS_SHARED);
  pthread_mutex_init(&shared->mutex, &mutex_attributes);
  pthread_condattr_t condition_attributes;
  pthread_condattr_init(&condition_attributes);
  pthread_condattr_setpshared(&condition_attributes, PTHREAD_PROCESS_SHARED);
  pthread_cond_init(&shared->condition, &condition_attributes);
  sem_init(&shared->semaphore, 1, 0);

  const pid_t child = start_child(run_child);
  pthread_mutex_lock(&shared->mutex);
  while (shared->value == 0) pthread_cond_wait(&shared->condition, &shared->mutex);
  pthread_mutex_unlock(&shared->mutex);
  shared->value = 2;
  sem_post(&shared->semaphore);
  join_child(child);
  assert(shared->value == 3);
}
