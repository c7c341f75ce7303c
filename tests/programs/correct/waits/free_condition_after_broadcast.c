// POSIX allows freeing a condition variable as soon as its waiters have been woken.
#include "test_threads.h"

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t* condition;

static void wait_for_removal(void) {
  pthread_mutex_lock(&mutex);
  while (condition != NULL) pthread_cond_wait(condition, &mutex);
  pthread_mutex_unlock(&mutex);
}

static void remove_condition(void) {
  pthread_mutex_lock(&mutex);
  pthread_cond_broadcast(condition);
  pthread_cond_destroy(condition);
  free(condition);
  condition = NULL;
  pthread_mutex_unlock(&mutex);
}

int main(void) {
  condition = malloc(sizeof *condition);
  pthread_cond_init(condition, NULL);
  RUN_THREADS(wait_for_removal, remove_condition);
}
