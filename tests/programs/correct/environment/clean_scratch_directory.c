// A file that one schedule creates is absent in the next. open is a step.
// schedule_counts: 3 9 20
#include <fcntl.h>

#include "test_threads.h"

static atomic_int created_count;

static void create_file(void) {
  created_count += open("marker", O_CREAT | O_EXCL | O_WRONLY, 0600) >= 0;
}

int main(void) {
  RUN_THREADS(create_file, create_file);
  assert(created_count == 1);
}
