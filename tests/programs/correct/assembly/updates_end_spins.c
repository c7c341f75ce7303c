// Each locked instruction has its native result, and enables a thread that spins on its word.
// bound: 0
#include <ck_pr.h>
#include <semaphore.h>

#include "test_threads.h"

static _Alignas(16) uint64_t words[2];
static sem_t is_observed;

static void observe_changes(void) {
  for (uint64_t value = 0; value != 99; value = ck_pr_load_64(words)) {
    sem_post(&is_observed);
    while (ck_pr_load_64(words) == value) ck_pr_stall();
  }
}

#define CHECK_UPDATE(update, expected) \
  (sem_wait(&is_observed), update, assert(ck_pr_load_64(words) == (uint64_t)(expected)))

int main(void) {
  sem_init(&is_observed, 0, 0);
  const pthread_t observer = start_thread(observe_changes);
  CHECK_UPDATE(assert(ck_pr_fas_64(words, 5) == 0), 5);
  CHECK_UPDATE(assert(ck_pr_faa_64(words, 2) == 5), 7);
  CHECK_UPDATE(ck_pr_sub_8((uint8_t*)words, 8), 255);
  CHECK_UPDATE(ck_pr_and_64(words, 6), 6);
  CHECK_UPDATE(ck_pr_or_64(words, 3), 7);
  CHECK_UPDATE(ck_pr_xor_64(words, 6), 1);
  CHECK_UPDATE(assert(ck_pr_dec_64_is_zero(words)), 0);
  CHECK_UPDATE(assert(!ck_pr_bts_64(words, 40)), 1UL << 40);
  CHECK_UPDATE(assert(ck_pr_btr_64(words, 40)), 0);
  CHECK_UPDATE(assert(!ck_pr_btc_64(words, 1)), 2);
  CHECK_UPDATE(ck_pr_neg_64(words), -2);
  CHECK_UPDATE(ck_pr_not_64(words), 1);
  CHECK_UPDATE(assert(!ck_pr_cas_64(words, 2, 4) && ck_pr_cas_64(words, 1, 3)), 3);
  uint64_t other_pair[2] = {3, 1}, old_pair[2] = {3, 0}, new_pair[2] = {99, 8};
  assert(!ck_pr_cas_64_2(words, other_pair, new_pair));
  CHECK_UPDATE(assert(ck_pr_cas_64_2(words, old_pair, new_pair)), 99);
  join_thread(observer);
  assert(words[1] == 8);
}
