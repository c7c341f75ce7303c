// A file is edited in a private mapping and written back. The program is correct.
#include <assert.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
int main(void) {
  const int descriptor = open("table", O_RDWR | O_CREAT, 0600);
  assert(ftruncate(descriptor, 8192) == 0);
  char* table = mmap(NULL, 8192, PROT_READ | PROT_WRITE, MAP_PRIVATE, descriptor, 0);
  table[0] = 1;
#ifdef FIXED
  table[4096] = 1;
#endif
  assert(pwrite(descriptor, table, 8192, 0) == 8192);
}
