// The order of two threads is recorded only in the descriptor table.
// results: 0 1
#include <fcntl.h>

#include "test_result.h"
#include "test_threads.h"

static int descriptors[2];

static void open_first(void) { descriptors[0] = open("/dev/null", O_RDONLY); }

static void open_second(void) { descriptors[1] = open("/dev/null", O_RDONLY); }

int main(void) {
  RUN_THREADS(open_first, open_second);
  return report_result(descriptors[0] < descriptors[1]);
}
