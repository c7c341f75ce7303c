// Semaphores order a producer and a consumer.
#include <semaphore.h>

#include "test_threads.h"

static sem_t empty_count, full_count;
static int slot;

static void produce_values(void) {
  for (int value = 1; value <= 2; ++value) {
    sem_wait(&empty_count);
    slot = value;
    sem_post(&full_count);
  }
}

static void consume_values(void) {
  for (int value = 1; value <= 2; ++value) {
    sem_wait(&full_count);
    assert(slot == value);
    sem_post(&empty_count);
  }
}

int main(void) {
  sem_init(&empty_count, 0, 1);
  sem_init(&full_count, 0, 0);
  RUN_THREADS(produce_values, consume_values);
}
