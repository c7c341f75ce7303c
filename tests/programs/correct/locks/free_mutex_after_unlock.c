// The last user of an object frees it together with its mutex.
#include "test_threads.h"

static struct {
  pthread_mutex_t mutex;
  int reference_count;
} * object;

static void release_object(void) {
  pthread_mutex_lock(&object->mutex);
  const bool is_last = --object->reference_count == 0;
  pthread_mutex_unlock(&object->mutex);
  if (is_last) {
    pthread_mutex_destroy(&object->mutex);
    free(object);
  }
}

int main(void) {
  object = malloc(sizeof *object);
  pthread_mutex_init(&object->mutex, NULL);
  object->reference_count = 2;
  RUN_THREADS(release_object, release_object);
}
