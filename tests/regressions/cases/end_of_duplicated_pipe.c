// A correct test: the end of a pipe follows the close of every write descriptor. FIXED joins first.
#include <assert.h>
#include <pthread.h>
#include <unistd.h>
static struct writer {
  pthread_t thread;
  int descriptor;
  int result;
} writers[2];
static void* store_result(void* argument) {
  struct writer* writer = argument;
  writer->result = 1;
  close(writer->descriptor);
  return NULL;
}
int main(void) {
  int ends[2];
  pipe(ends);
  writers[0].descriptor = ends[1];
  writers[1].descriptor = dup(ends[1]);
  for (int index = 0; index < 2; ++index)
    pthread_create(&writers[index].thread, NULL, store_result, &writers[index]);
  char byte;
  assert(read(ends[0], &byte, 1) == 0);
#ifndef FIXED
  assert(writers[0].result + writers[1].result == 2);
#endif
  for (int index = 0; index < 2; ++index) pthread_join(writers[index].thread, NULL);
  assert(writers[0].result + writers[1].result == 2);
}
