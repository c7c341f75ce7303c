// An allocator's hint for a low address is ignored.
// bound: 0
#include <assert.h>
#include <sys/mman.h>

int main(void) {
  char* page =
      mmap((void*)(2L << 40), 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  assert(page != MAP_FAILED);
  page[0] = 1;
}
