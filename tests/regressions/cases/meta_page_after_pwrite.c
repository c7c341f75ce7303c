// The writer commits a data page and then the meta page with pwrite. The reader uses the data page
// of its mapping only if the meta page names it. The test is correct. -DFIXED reads the meta page
// with pread.
#include <assert.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>

static int descriptor;

static void* commit_transaction(void* unused) {
  assert(pwrite(descriptor, "row", 3, 4096) == 3);
  assert(fdatasync(descriptor) == 0);
  assert(pwrite(descriptor, &(char){1}, 1, 0) == 1);
  return unused;
}

int main(void) {
  descriptor = fileno(tmpfile());
  assert(ftruncate(descriptor, 8192) == 0);
  char* file = mmap(NULL, 8192, PROT_READ, MAP_SHARED, descriptor, 0);
  pthread_t writer;
  pthread_create(&writer, NULL, commit_transaction, NULL);
  char root_page;
#ifdef FIXED
  assert(pread(descriptor, &root_page, 1, 0) == 1);
#else
  root_page = atomic_load((atomic_char*)file);
#endif
  if (root_page != 0) assert(file[root_page * 4096] == 'r');
  pthread_join(writer, NULL);
}
