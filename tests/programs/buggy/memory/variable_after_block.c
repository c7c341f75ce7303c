// A thread uses variables of a block and of an inlined function, while their frame still exists.
// outcomes: use_after_free
#include <semaphore.h>

#include "test_threads.h"

char* block_pointer;
int* function_pointer;
sem_t is_published;
int observed;

static inline __attribute__((always_inline)) void publish_array(void) {
  int values[2000] = {1};
  __atomic_store_n(&function_pointer, values, __ATOMIC_SEQ_CST);
}

static void use_variables(void) {
  sem_wait(&is_published);
  *block_pointer = 2;                 // finding
  observed = function_pointer[1999];  // finding
}

int main(void) {
  sem_init(&is_published, 0, 0);
  const pthread_t thread = start_thread(use_variables);
  {
    char value = 1;
    __atomic_store_n(&block_pointer, &value, __ATOMIC_SEQ_CST);
  }
  publish_array();
  sem_post(&is_published);
  join_thread(thread);
}
