// Main waits for a semaphore that is never posted, while a periodic thread flushes the shared log.
#include <assert.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
static FILE* log_stream;
static atomic_int should_stop;
static void* flush_log(void* unused) {
  while (!should_stop) {
    fflush(log_stream);
    usleep(1000);
  }
  return unused;
}
int main(void) {
  log_stream = tmpfile();
  sem_t completion;
  sem_init(&completion, 0, 0);
  pthread_t flusher;
  pthread_create(&flusher, NULL, flush_log, NULL);
#ifndef CONTROL
  fputs("waiting\n", log_stream);
#endif
#ifdef FIXED
  sem_post(&completion);
#endif
  sem_wait(&completion);
  should_stop = 1;
  pthread_join(flusher, NULL);
}
