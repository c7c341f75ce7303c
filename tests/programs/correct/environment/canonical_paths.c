// realpath and getcwd return usable paths that do not depend on the worker.
// settings: leak_check = false
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#include "test_threads.h"

int main(void) {
  assert(mkdir("/tmp/logs", 0700) == 0 && mkdir("logs", 0700) == 0);
  assert(strcmp(realpath("/tmp/logs/.", NULL), "/tmp/logs") == 0);
  assert(strcmp(realpath(getenv("TMPDIR"), NULL), getenv("TMPDIR")) == 0);
  const char* initial_directory = getcwd(NULL, 0);
  const char* log_directory = realpath("logs", NULL);
  assert(chdir("logs") == 0 && strcmp(getcwd(NULL, 0), log_directory) == 0);
  assert(strcmp(realpath("..", NULL), initial_directory) == 0);
  assert(chdir(initial_directory) == 0 && rmdir("logs") == 0);
}
