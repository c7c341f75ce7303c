// On Linux, a page of a private mapping follows the file until the process writes that page.
// -DFIXED maps the file read-only.
#include <assert.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

#ifdef FIXED
#define PROTECTION PROT_READ
#else
#define PROTECTION (PROT_READ | PROT_WRITE)
#endif

int main(void) {
  const int descriptor = fileno(tmpfile());
  assert(pwrite(descriptor, "a", 1, 0) == 1);
  const volatile char* page = mmap(NULL, 4096, PROTECTION, MAP_PRIVATE, descriptor, 0);
  assert(pwrite(descriptor, "b", 1, 0) == 1);
  assert(page[0] == 'b');
}
