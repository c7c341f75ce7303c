// Nothing orders a load from a mapping with munmap.
// outcomes: data_race crash
// bound: 1
#include <sys/mman.h>
#include <unistd.h>

#include "test_threads.h"

static volatile char* mapping;

static void load_byte(void) { (void)mapping[4096]; }  // finding

static void unmap_file(void) { assert(munmap((char*)mapping, 8192) == 0); }  // finding

int main(void) {
  const int file = memfd_create("table", 0);
  assert(ftruncate(file, 8192) == 0);
  mapping = mmap(NULL, 8192, PROT_READ, MAP_SHARED, file, 0);
  RUN_THREADS(load_byte, unmap_file);
}
