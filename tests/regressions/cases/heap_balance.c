// A leak check by mallinfo2, after a warm-up round. The program is correct.
#include <assert.h>
#include <errno.h>
#include <fcntl.h>
#include <malloc.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
static void* run_worker(void* unused) { return unused; }
static void run_round(void) {
#ifndef FIXED
  pthread_t worker;
  pthread_create(&worker, NULL, run_worker, NULL);
  pthread_join(worker, NULL);
#endif
}
int main(void) {
  run_round();
  const size_t used_bytes = mallinfo2().uordblks;
  run_round();
  assert(mallinfo2().uordblks == used_bytes);
}
