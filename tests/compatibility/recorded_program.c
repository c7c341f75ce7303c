// `recorded_program THREADS WORK` has output, a data race and an assertion that can fail.
#include <assert.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>

static atomic_int counter;
static int last_value;

static void* increment_counter(void* argument) {
  const int value = atomic_load(&counter);
  last_value = value;
  atomic_store(&counter, value + 1);
  return argument;
}

int main(int argc, char** argv) {
  assert(argc == 3);
  const int thread_count = atoi(argv[1]);
  for (volatile int work = atoi(argv[2]); work > 0; --work) continue;
  pthread_t threads[thread_count];
  for (int i = 0; i < thread_count; ++i) pthread_create(&threads[i], NULL, increment_counter, NULL);
  for (int i = 0; i < thread_count; ++i) pthread_join(threads[i], NULL);
  printf("last_value = %d\n", last_value);
  assert(counter == thread_count);
}
