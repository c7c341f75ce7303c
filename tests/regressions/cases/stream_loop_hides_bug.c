// The assertion fails if the worker fills its private stream before main's store.
#include <assert.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
static atomic_int is_initialized;
volatile int byte_count;
static void* fill_stream(void* unused) {
  static char buffer[16];
  FILE* stream = fmemopen(buffer, sizeof buffer, "w");
  setvbuf(stream, NULL, _IONBF, 0);
  while (fputc('x', stream) != EOF) {
#ifdef COUNTED
    ++byte_count;
#endif
  }
  assert(is_initialized);
  return unused;
}
int main(void) {
  pthread_t thread;
#ifdef FIXED
  is_initialized = 1;
#endif
  pthread_create(&thread, 0, fill_stream, 0);
  is_initialized = 1;
  pthread_join(thread, 0);
}
