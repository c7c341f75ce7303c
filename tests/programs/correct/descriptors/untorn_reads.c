// A write has ended if a later write of the file or a sleep has, so neither read can tear.
// bound: 1
#include <fcntl.h>
#include <string.h>
#include <unistd.h>

#include "test_threads.h"

static int files[2];
static atomic_bool is_written;

static void write_pages(void) {
  char pages[8192];
  memset(pages, 1, sizeof pages);
  for (int index = 0; index < 2; ++index) {
    assert(pwrite(files[index], pages, sizeof pages, 0) == sizeof pages);
  }
  atomic_store_explicit(&is_written, true, memory_order_relaxed);
}

static void check_pages(int file) {
  char pages[8192];
  assert(pread(file, pages, sizeof pages, 0) == sizeof pages && pages[0] == pages[8191]);
}

int main(void) {
  for (int index = 0; index < 2; ++index) {
    files[index] = open(".", O_TMPFILE | O_RDWR, 0600);
    assert(ftruncate(files[index], 10000) == 0);
  }
  const pthread_t writer = start_thread(write_pages);
  while (!atomic_load_explicit(&is_written, memory_order_relaxed)) continue;
  assert(pwrite(files[0], "x", 1, 9000) == 1);
  check_pages(files[0]);
  usleep(1);
  check_pages(files[1]);
  join_thread(writer);
}
