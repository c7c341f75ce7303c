// A correct program: glibc's statistics include a live block. With FIXED, the test asks for the
// size of the block instead.
#include <assert.h>
#include <malloc.h>
#include <pthread.h>
#include <stdlib.h>

static void* allocate_buffer(void* argument) { return malloc(10000); }

int main(void) {
  pthread_t thread;
  void* buffer;
  pthread_create(&thread, NULL, allocate_buffer, NULL);
  pthread_join(thread, &buffer);
#ifdef FIXED
  assert(malloc_usable_size(buffer) >= 10000);
#else
  assert(mallinfo2().uordblks >= 10000);
#endif
  free(buffer);
}
