// The reader announces its end before its last read, and main unmaps that mapping.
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
static char* view;
static atomic_int is_done;
char observed;
static void* read_view(void* unused) {
#ifdef FIXED
  observed = view[0];
  is_done = 1;
#else
  is_done = 1;
  observed = view[0];
#endif
  return unused;
}
int main(void) {
  const int descriptor = open("table", O_RDWR | O_CREAT, 0600);
  assert(ftruncate(descriptor, 8192) == 0);
  view = mmap(NULL, 4096, PROT_READ, MAP_SHARED, descriptor, 0);
#ifndef CONTROL
  void* writable = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  munmap(writable, 4096);
#endif
  pthread_t reader;
  pthread_create(&reader, NULL, read_view, NULL);
  while (!is_done) continue;
  munmap(view, 4096);
  pthread_join(reader, NULL);
}
