// A thread uses resources in the step in which it lets main release them.
// outcomes: data_race
// bound: 0
#include <stdio.h>
#include <sys/mman.h>

#include "test_threads.h"

enum { kPageSize = 4096 };

atomic_bool is_done;
char* pages[3];
FILE* stream;

static void use_resources(void) {
  is_done = true;
  *pages[0] = 1;       // finding
  *pages[1] = 1;       // finding
  *pages[2] = 1;       // finding
  fputc('x', stream);  // finding
}

int main(void) {
  for (int index = 0; index < 3; ++index) {
    pages[index] =
        mmap(NULL, kPageSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  }
  stream = fmemopen(NULL, kPageSize, "w");
  const pthread_t thread = start_thread(use_resources);
  while (!is_done) {
  }
  munmap(pages[0], kPageSize);                                 // finding
  madvise(pages[1], kPageSize, MADV_DONTNEED);                 // finding
  mremap(pages[2], kPageSize, 2 * kPageSize, MREMAP_MAYMOVE);  // finding
  fclose(stream);                                              // finding
  join_thread(thread);
}
