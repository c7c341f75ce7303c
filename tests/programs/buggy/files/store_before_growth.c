// A thread stores to a mapped page before another has extended the file.
// outcomes: pass crash
#include <sys/mman.h>
#include <unistd.h>

#include "test_threads.h"

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static char* mapping;
static int file;

static void extend_file(void) {
  pthread_mutex_lock(&mutex);
  assert(ftruncate(file, 4096) == 0);
  pthread_mutex_unlock(&mutex);
}

static void store_byte(void) {
  pthread_mutex_lock(&mutex);
  mapping[0] = 1;  // finding
  pthread_mutex_unlock(&mutex);
}

int main(void) {
  file = memfd_create("log", 0);
  mapping = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  RUN_THREADS(extend_file, store_byte);
}
