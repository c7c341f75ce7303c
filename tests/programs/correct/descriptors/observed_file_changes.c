// Plain data is handed over through the bytes, the size and the mode of a file.
// bound: 1
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "test_threads.h"

static int file, values[5];

static void change_file(void) {
  values[0] = 1;
  assert(pwrite(file, "x", 1, 0) == 1);
  values[1] = 1;
  assert(ftruncate(file, 1) == 0);
  values[2] = 1;
  assert(pwrite(file, "x", 1, 9) == 1);
  values[3] = 1;
  assert(ftruncate(file, 20) == 0);
  values[4] = 1;
  assert(fchmod(file, 0400) == 0);
}

static void observe_file(void) {
  char byte;
  struct stat status;
  if (pread(file, &byte, 1, 0) == 1 && byte == 'x') assert(values[0] == 1);
  if (pread(file, &byte, 1, 1) == 0) assert(values[1] == 1);
  if (pread(file, &byte, 1, 5) == 1) assert(values[2] == 1);
  if (lseek(file, 0, SEEK_END) == 20) assert(values[3] == 1);
  if (fstat(file, &status) == 0 && (status.st_mode & S_IWUSR) == 0) assert(values[4] == 1);
}

int main(void) {
  file = open("table", O_CREAT | O_RDWR, 0600);
  assert(write(file, "ab", 2) == 2);
  RUN_THREADS(change_file, observe_file);
}
