// mprotect rounds its length up to a page, so it forbids the worker's unordered store.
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
static char* page;
static atomic_int is_done;
static void* write_byte(void* unused) {
#ifdef FIXED
  page[100] = 1;
  is_done = 1;
#else
  is_done = 1;
  page[100] = 1;
#endif
  return unused;
}
int main(void) {
  page = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  pthread_t worker;
  pthread_create(&worker, NULL, write_byte, NULL);
  while (!is_done) continue;
#ifdef CONTROL
  mprotect(page, 4096, PROT_READ);
#else
  mprotect(page, 64, PROT_READ);
#endif
  pthread_join(worker, NULL);
}
