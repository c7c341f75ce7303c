// /tmp is not the working directory, and temporary names are the same in all runs.
// bound: 1
#include "test_threads.h"

static atomic_long sink;

static void replace_file(void) {
  char path[] = "/tmp/XXXXXX";
  assert(mkstemp(path) >= 0 && rename(path, "/tmp/result") == 0);
  sink = path[5] << 16 | path[6] << 8 | path[7];
}

int main(void) {
  assert(remove("/tmp/result") != 0);
  RUN_THREADS(replace_file, replace_file);
  assert(remove("result") != 0 && remove("/tmp/result") == 0);
}
