// Another thread creates the directory between access and mkdir.
// outcomes: pass assertion
// minimum_preemptions: 1
#include <sys/stat.h>
#include <unistd.h>

#include "test_threads.h"

static void create_directory(void) {
  if (access("cache", F_OK) != 0) assert(mkdir("cache", 0700) == 0);  // finding
}

int main(void) { RUN_THREADS(create_directory, create_directory); }
