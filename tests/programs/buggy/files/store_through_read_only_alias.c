// An atomic store needs the permission of its own mapping, although another one is writable.
// outcomes: crash
#include "test_shared_memory.h"

int main(void) {
  create_shared_file();
  map_second_page(0, PROT_READ | PROT_WRITE);
  *(atomic_int*)map_second_page(0, PROT_READ) = 1;  // finding
}
