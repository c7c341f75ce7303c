// A private page that was written keeps its bytes when the file changes, and a discarded one
// follows it.
#include "test_shared_memory.h"

int main(void) {
  create_shared_file();
  volatile char* bytes =
      mmap(NULL, 2 * kPageSize, PROT_READ | PROT_WRITE, MAP_PRIVATE, shared_file, 0);
  bytes[kPageSize - 1] = 'a';
  assert(pwrite(shared_file, "bb", 2, kPageSize - 1) == 2 && bytes[kPageSize - 1] == 'a');
  madvise((char*)bytes, 2 * kPageSize, MADV_DONTNEED);
  assert(bytes[kPageSize - 1] == 'b' && bytes[kPageSize] == 'b');
}
