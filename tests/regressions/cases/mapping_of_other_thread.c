// One thread unmaps a segment, and main takes a new segment at its address for the old one.
#include <assert.h>
#include <pthread.h>
#include <sys/mman.h>

static long* create_segment(void) {
  long* segment = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  *segment = 1;
  return segment;
}

static void* retire_segment(void* segment) {
  *(long*)segment = 0;
  munmap(segment, 4096);
  return NULL;
}

int main(void) {
  long* volatile old_segment = create_segment();
  pthread_t thread;
  pthread_create(&thread, NULL, retire_segment, old_segment);
  sched_yield();
  long* volatile new_segment = create_segment();
  pthread_join(thread, NULL);
#ifndef FIXED
  assert(new_segment != old_segment);
#endif
}
