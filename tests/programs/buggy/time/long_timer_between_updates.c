// A checkpoint is wrong only if its timer fires between the two updates, so the failure is no
// timing assumption.
// bound: 1
// outcomes: pass assertion
// minimum_preemptions: 1
#include <semaphore.h>

#include "test_deadline.h"
#include "test_threads.h"

static sem_t finished;
static atomic_int debit, credit;

static void transfer_amount(void) {
  debit = 1;
  credit = 1;
  sem_post(&finished);
}

int main(void) {
  sem_init(&finished, 0, 0);
  start_thread(transfer_amount);
  sem_timedwait(&finished, get_deadline(CLOCK_REALTIME));  // finding
  assert(debit == credit);                                 // finding
}
