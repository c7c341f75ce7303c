// A plain store races with making its mapping read-only for a while, and faults meanwhile.
// outcomes: data_race crash
// bound: 1
#include <sys/mman.h>
#include <unistd.h>

#include "test_threads.h"

static char* mapping;

static void protect_second_page(void) {
  assert(mprotect(mapping + 4096, 4096, PROT_READ) == 0);  // finding
  assert(mprotect(mapping + 4096, 4096, PROT_READ | PROT_WRITE) == 0);
}

static void store_bytes(void) {
  mapping[0] = 1;
  mapping[4096] = 1;  // finding
}

int main(void) {
  const int file = memfd_create("table", 0);
  assert(ftruncate(file, 8192) == 0);
  mapping = mmap(NULL, 8192, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  RUN_THREADS(protect_second_page, store_bytes);
}
