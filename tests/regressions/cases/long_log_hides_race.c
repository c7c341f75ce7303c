// Main publishes is_ready before it writes payload. Both threads log to one stream.
#include <assert.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
#ifndef LINE_COUNT
#define LINE_COUNT 100
#endif
static FILE* log_stream;
static atomic_int is_ready;
int payload, observed;
static void* consume_payload(void* unused) {
  while (!is_ready) continue;
  fputs("consuming\n", log_stream);
  observed = payload;
  return unused;
}
int main(void) {
  log_stream = tmpfile();
  pthread_t consumer;
  pthread_create(&consumer, NULL, consume_payload, NULL);
  for (int index = 0; index < LINE_COUNT; ++index) fprintf(log_stream, "line %d\n", index);
#ifdef FIXED
  payload = 1;
  is_ready = 1;
#else
  is_ready = 1;
  payload = 1;
#endif
  pthread_join(consumer, NULL);
}
