// Three offers of another thread's pages precede the reuse of the thread's own.
#include <sys/mman.h>

#include "test_threads.h"

static void* map_page(void) {
  return mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
}
static void use_temporary_page(void) { munmap(map_page(), 4096); }

int main(void) {
  RUN_THREADS(use_temporary_page);
  void* page = NULL;
  for (int index = 0; index < 3; ++index) page = map_page();
  munmap(page, 4096);
  assert(map_page() != page);
}
