// A write of a file races with a load from its mapping.
// outcomes: data_race
#include <sys/mman.h>
#include <unistd.h>

#include "test_threads.h"

static volatile char* mapping;
static int file;

static void write_byte(void) { assert(pwrite(file, "b", 1, 0) == 1); }  // finding

static void load_byte(void) { (void)mapping[0]; }  // finding

int main(void) {
  file = memfd_create("table", 0);
  assert(write(file, "a", 1) == 1);
  mapping = mmap(NULL, 4096, PROT_READ, MAP_SHARED, file, 0);
  RUN_THREADS(load_byte, write_byte);
}
