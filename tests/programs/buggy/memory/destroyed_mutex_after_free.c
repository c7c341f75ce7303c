// Locking a destroyed mutex is a crash, and also a use after free if it is freed.
// outcomes: crash
#include "test_threads.h"

pthread_mutex_t* volatile mutex;

static void delete_mutex(void) {
  pthread_mutex_destroy(mutex);
  free(mutex);  // finding
}

int main(void) {
  mutex = malloc(sizeof *mutex);
  pthread_mutex_init(mutex, NULL);
  RUN_THREADS(delete_mutex);
  pthread_mutex_lock(mutex);  // finding
}
