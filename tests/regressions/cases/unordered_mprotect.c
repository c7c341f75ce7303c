// Each thread makes a page writable, updates its own byte and protects the page again. Without a
// lock, one preemption gives SIGSEGV. -DFIXED locks. -DCONTROL stores atomically, and its bug is
// reported.
#include <pthread.h>
#include <sys/mman.h>

#ifndef UPDATE_COUNT
#define UPDATE_COUNT 1
#endif

static char* page;
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;

static void* update_byte(void* byte) {
  for (int index = 0; index < UPDATE_COUNT; ++index) {
#ifdef FIXED
    pthread_mutex_lock(&mutex);
#endif
    mprotect(page, 4096, PROT_READ | PROT_WRITE);
#ifdef CONTROL
    __atomic_store_n((char*)byte, 1, __ATOMIC_RELAXED);
#else
    *(char*)byte = 1;
#endif
    mprotect(page, 4096, PROT_READ);
#ifdef FIXED
    pthread_mutex_unlock(&mutex);
#endif
  }
  return NULL;
}

int main(void) {
  page = mmap(NULL, 4096, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  pthread_t thread;
  pthread_create(&thread, NULL, update_byte, page + 64);
  update_byte(page);
  pthread_join(thread, NULL);
}
