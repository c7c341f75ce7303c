// Both processes have the page at one real address, which has only one protection.
// cause: mprotect.* that a fork has inherited at mprotect_after_fork.c:9
#include "test_processes.h"

static void* page;

static void protect_page(void) {
  // The assertion keeps this function's frame.
  assert(mprotect(page, 4096, PROT_READ) == 0);
}

int main(void) {
  page = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  join_child(start_child(protect_page));
}
