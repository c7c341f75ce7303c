// A new mapping is zeroed and carries no race with an earlier one at the same address.
// fallback: a change of memory mappings
#include <sys/mman.h>

#include "test_threads.h"

static atomic_int counter;

static void use_mapping(void) {
  volatile int* page = mmap(NULL, 8192, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  assert(*page == 0);
  *page = 1;
  atomic_fetch_add_explicit(&counter, 1, memory_order_relaxed);
  assert(*page == 1);
  munmap((void*)page, 8192);
}

int main(void) { RUN_THREADS(use_mapping, use_mapping); }
