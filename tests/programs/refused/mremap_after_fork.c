// Both processes have the page at one real address, which must stay mapped.
// cause: mremap.* that a fork has inherited at mremap_after_fork.c:8
#define _GNU_SOURCE
#include "test_processes.h"

static void* page;

static void move_page(void) { assert(mremap(page, 4096, 8192, MREMAP_MAYMOVE) != MAP_FAILED); }

int main(void) {
  page = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  join_child(start_child(move_page));
}
