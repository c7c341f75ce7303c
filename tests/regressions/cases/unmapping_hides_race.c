// The worker writes last_index after it has published is_done. The two mappings are unrelated.
#include <assert.h>
#include <pthread.h>
#include <stdatomic.h>
#include <sys/mman.h>

static atomic_int is_done;
int last_index;

static void* map_page(void) {
  return mmap(NULL, 4096, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
}

static void* finish_segment(void* unused) {
  void* page = map_page();
#ifdef FIXED
  last_index = 7;
#endif
  is_done = 1;
#ifndef FIXED
  last_index = 7;
#endif
  munmap(page, 4096);
  return unused;
}

int main(void) {
  pthread_t worker;
  pthread_create(&worker, NULL, finish_segment, NULL);
  while (!is_done) {
  }
#ifndef CONTROL
  map_page();
#endif
  assert(last_index == 7);
  pthread_join(worker, NULL);
}
