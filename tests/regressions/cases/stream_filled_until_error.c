// A worker fills a memory stream until a write fails. The loop is finite.
#include <pthread.h>
#include <stdio.h>
static char buffer[8192];
static FILE* stream;
volatile int byte_count;
static void* fill_stream(void* unused) {
  while (fputc('x', stream) != EOF) {
#ifdef FIXED
    ++byte_count;
#endif
  }
  return unused;
}
static void* write_header(void* unused) {
  fputs("header", stream);
  return unused;
}
int main(void) {
  stream = fmemopen(buffer, sizeof buffer, "w");
  pthread_t threads[2];
  pthread_create(&threads[0], 0, write_header, 0);
  pthread_join(threads[0], 0);
  pthread_create(&threads[1], 0, fill_stream, 0);
  pthread_join(threads[1], 0);
}
