// A reader keeps its mapping while another thread truncates the file. Growth restores the page.
// outcomes: pass crash
#include <sys/mman.h>
#include <unistd.h>

#include "test_threads.h"

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static volatile char* mapping;
static int file;

static void truncate_file(void) {
  pthread_mutex_lock(&mutex);
  assert(ftruncate(file, 0) == 0);
  pthread_mutex_unlock(&mutex);
}

static void load_byte(void) {
  pthread_mutex_lock(&mutex);
  (void)mapping[0];  // finding
  pthread_mutex_unlock(&mutex);
}

int main(void) {
  file = memfd_create("table", 0);
  assert(write(file, "a", 1) == 1);
  mapping = mmap(NULL, 4096, PROT_READ, MAP_SHARED, file, 0);
  RUN_THREADS(load_byte, truncate_file);
  assert(pwrite(file, "b", 1, 0) == 1 && mapping[0] == 'b');
}
