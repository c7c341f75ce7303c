// A file is replaced between the reader's stat and its open.
// outcomes: pass assertion
// minimum_preemptions: 1
#include <fcntl.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>

#include "test_threads.h"

static void read_manifest(void) {
  struct stat status;
  char text[16];
  assert(stat("manifest", &status) == 0);
  const int descriptor = open("manifest", O_RDONLY);
#ifdef FIXED
  assert(fstat(descriptor, &status) == 0);
#endif
  assert(read(descriptor, text, sizeof text) == status.st_size);  // finding
}

static void install_manifest(void) { assert(rename("manifest.new", "manifest") == 0); }

int main(void) {
  assert(write(creat("manifest", 0600), "1", 1) == 1);
  assert(write(creat("manifest.new", 0600), "1 2", 3) == 3);
  RUN_THREADS(read_manifest, install_manifest);
}
