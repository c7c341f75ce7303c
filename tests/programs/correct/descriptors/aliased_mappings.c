// A store through one shared mapping appears in another and in the file.
// bound: 1
// fallback: a change of memory mappings
#include <sys/mman.h>
#include <unistd.h>

#include "test_threads.h"

static int file;

static void store_byte(int offset) {
  volatile char* writer = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  volatile char* reader = mmap(NULL, 4096, PROT_READ, MAP_SHARED, file, 0);
  char byte;
  writer[offset] = 7;
  assert(reader[offset] == 7 && pread(file, &byte, 1, offset) == 1 && byte == 7);
}

static void store_first(void) { store_byte(0); }

static void store_second(void) { store_byte(1); }

int main(void) {
  file = memfd_create("ring", 0);
  assert(ftruncate(file, 4096) == 0);
  RUN_THREADS(store_first, store_second);
}
