// A later child inherits a mapping, and another process may reuse the address of an unmapped one.
#include <fcntl.h>

#include "test_processes.h"

static volatile int* counter;

static void increment_counter(void) { ++*counter; }

static void use_own_mapping(void) {
  counter = map_shared_memory(4096);
  join_child(start_child(increment_counter));
  assert(*counter == 1);
  counter = map_shared_memory(4096);
  increment_counter();
  assert(munmap((void*)counter, 4096) == 0);
}

static void use_file_mapping(void) {
  const int file = open("/tmp", O_TMPFILE | O_RDWR, 0600);
  assert(ftruncate(file, 4096) == 0);
  void* address = (void*)counter;
  counter = mmap(address, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  increment_counter();
}

int main(void) {
  join_child(start_child(use_own_mapping));
  use_own_mapping();
  join_child(start_child(use_file_mapping));
}
