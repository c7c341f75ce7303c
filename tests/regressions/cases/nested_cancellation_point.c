// fopen stays a cancellation point after the program's allocator has called open inside it.
#include <fcntl.h>
#include <stdio.h>
#include <unistd.h>

#include "test_threads.h"

void* __libc_malloc(size_t size);

static volatile bool should_open_file, has_returned;

void* malloc(size_t size) {
  if (should_open_file) {
    should_open_file = false;
    close(open("/dev/null", O_RDONLY));
    pthread_cancel(pthread_self());
  }
  return __libc_malloc(size);
}

static void open_stream(void) {
  should_open_file = true;
  fopen("/dev/null", "r");
  has_returned = true;
}

int main(void) {
  RUN_THREADS(open_stream);
  assert(!has_returned);
}
