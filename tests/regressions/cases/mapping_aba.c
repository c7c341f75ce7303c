// A reader caches the first index of a mapped segment, and validates the cache by the segment's
// address.
#include <assert.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/mman.h>

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static long* segment;

static long* create_segment(long first_index) {
#ifdef CONTROL
  long* result = malloc(4096);
#else
  long* result = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
#endif
  *result = first_index;
  return result;
}

static void* replace_segment(void* unused) {
  pthread_mutex_lock(&mutex);
#ifdef CONTROL
  free(segment);
#else
  munmap(segment, 4096);
#endif
  segment = create_segment(2);
  pthread_mutex_unlock(&mutex);
  return unused;
}

int main(void) {
  segment = create_segment(1);
  pthread_t thread;
  pthread_create(&thread, NULL, replace_segment, NULL);
  pthread_mutex_lock(&mutex);
  const unsigned long cached_address = (unsigned long)segment;
  long cached_index = *segment;
  pthread_mutex_unlock(&mutex);
  pthread_join(thread, NULL);
#ifndef FIXED
  if ((unsigned long)segment != cached_address)
#endif
    cached_index = *segment;
  assert(cached_index == *segment);
}
