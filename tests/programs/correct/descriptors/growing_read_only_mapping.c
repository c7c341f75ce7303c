// A writer extends a file below a large read-only mapping, as LMDB does, and a reader uses the
// pages.
// bound: 1
#include <sys/mman.h>
#include <unistd.h>

#include "test_threads.h"

static int file;
static const char* mapping;
static atomic_int page_count;

static void append_pages(void) {
  for (int page = 0; page < 3; ++page) {
    assert(pwrite(file, "x", 1, page * 4096) == 1);
    ++page_count;
  }
}

static void read_pages(void) {
  for (int page = 0; page < page_count; ++page) assert(mapping[page * 4096] == 'x');
}

int main(void) {
  file = memfd_create("table", 0);
  mapping = mmap(NULL, 1 << 30, PROT_READ, MAP_SHARED, file, 0);
  RUN_THREADS(append_pages, read_pages, read_pages);
}
