// Main initializes objects in the step that creates their user, so they are valid in each schedule.
// outcomes: data_race
// bound: 0
#include <threads.h>

#include "test_threads.h"

pthread_rwlock_t lock;
pthread_cond_t condition;
pthread_key_t key;
mtx_t c11_mutex;
cnd_t c11_condition;

static void use_objects(void) {
  pthread_rwlock_rdlock(&lock);     // finding
  pthread_cond_signal(&condition);  // finding
  pthread_setspecific(key, &key);   // finding
  mtx_lock(&c11_mutex);             // finding
  cnd_signal(&c11_condition);       // finding
}

int main(void) {
  const pthread_t thread = start_thread(use_objects);
  pthread_rwlock_init(&lock, NULL);     // finding
  pthread_cond_init(&condition, NULL);  // finding
  pthread_key_create(&key, NULL);       // finding
  mtx_init(&c11_mutex, mtx_plain);      // finding
  cnd_init(&c11_condition);             // finding
  join_thread(thread);
}
