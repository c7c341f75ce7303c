// Calls on a file race neither with each other nor with munmap because of a mapping that no thread
// accesses.
// bound: 1
#include <sys/mman.h>
#include <unistd.h>

#include "test_threads.h"

enum { kSize = 16384 };

static int file;
static char* mappings[2];

static void transfer_bytes(void) {
  char bytes[2 * kSize - 10] = {0};
  assert(pwrite(file, bytes, sizeof bytes, 0) == sizeof bytes);
  assert(pread(file, bytes, sizeof bytes, 0) == sizeof bytes);
}

static void unmap_file(void) {
  for (int index = 0; index < 2; ++index) assert(munmap(mappings[index], kSize) == 0);
}

int main(void) {
  file = memfd_create("table", 0);
  mappings[0] = mmap(NULL, kSize, PROT_READ, MAP_SHARED, file, 0);
  mappings[1] = mmap(NULL, kSize, PROT_READ | PROT_WRITE, MAP_SHARED, file, kSize);
  RUN_THREADS(transfer_bytes, transfer_bytes, unmap_file);
}
