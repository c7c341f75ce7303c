// Two threads that wake each other without end do not starve the thread that stops them.
// bound: 0
// settings: max_switches = 0
#include <semaphore.h>

#include "test_threads.h"

static sem_t requests, responses;
static atomic_bool should_stop;

static void send_requests(void) {
  while (!should_stop) {
    sem_post(&requests);
    sem_wait(&responses);
  }
  sem_post(&requests);
}

static void send_responses(void) {
  while (!should_stop) {
    sem_wait(&requests);
    sem_post(&responses);
  }
  sem_post(&responses);
}

static void request_stop(void) { should_stop = true; }

int main(void) { RUN_THREADS(send_requests, send_responses, request_stop); }
