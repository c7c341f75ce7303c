// The addresses that the kernel would choose at random are the same in every process.
#include <stdint.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <unistd.h>

#include "test_threads.h"

void* _Atomic address;

int main(int argument_count, char** arguments) {
  address = arguments[argument_count - 1];
  address = sbrk(0);
  address = (void*)getauxval(AT_BASE);
  char* first = mmap(NULL, 2 * 4096, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  assert(first != MAP_FAILED && mprotect(first, 4096, PROT_READ | PROT_WRITE) == 0);
  *first = 7;
  char* moved = mremap(first, 4096, 3 * 4096, MREMAP_MAYMOVE);
  assert(moved != MAP_FAILED && moved != first && *moved == 7);
  address = first;
  address = moved;
}
