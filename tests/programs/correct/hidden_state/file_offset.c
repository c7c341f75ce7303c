// The order of two reads is recorded only in the offset of a read-only file, which starts "\177E".
// results: 69 127
#include <fcntl.h>
#include <unistd.h>

#include "test_result.h"
#include "test_threads.h"

static int descriptor;
static char bytes[2];

static void read_first(void) { assert(read(descriptor, &bytes[0], 1) == 1); }

static void read_second(void) { assert(read(descriptor, &bytes[1], 1) == 1); }

int main(void) {
  descriptor = open("/proc/self/exe", O_RDONLY);
  RUN_THREADS(read_first, read_second);
  return report_result(bytes[0]);
}
