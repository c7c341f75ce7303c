// A shared-memory object of two pages, which each client maps by itself.
#pragma once

#include <sys/mman.h>
#include <unistd.h>

#include "test_threads.h"

enum { kPageSize = 4096 };

static int shared_file;

static inline void create_shared_file(void) {
  shared_file = memfd_create("segment", 0);
  if (ftruncate(shared_file, 2 * kPageSize) != 0) abort();
}

// Maps the object from the page `first_page` on, and returns the address of its second page.
static inline void* map_second_page(int first_page, int protection) {
  char* bytes = mmap(NULL, (2 - first_page) * kPageSize, protection, MAP_SHARED, shared_file,
                     first_page * kPageSize);
  if (bytes == MAP_FAILED) abort();
  return bytes + (1 - first_page) * kPageSize;
}
