// Two spawned processes increment a counter in a file without a lock.
// outcomes: pass assertion
// minimum_preemptions: 1
// bound: 1
#include <assert.h>
#include <fcntl.h>
#include <spawn.h>

#include "test_processes.h"

int main(int argument_count, char** arguments) {
  const int descriptor = open("counter", O_RDWR | O_CREAT, 0600);
  char count = 0;
  if (argument_count > 1) {
    assert(pread(descriptor, &count, 1, 0) >= 0);
    ++count;
    return pwrite(descriptor, &count, 1, 0) != 1;
  }
  char* words[] = {"writer", "increment", NULL};
  pid_t children[2];
  for (int index = 0; index < 2; ++index) {
    assert(posix_spawn(&children[index], arguments[0], NULL, NULL, words, environ) == 0);
  }
  for (int index = 0; index < 2; ++index) join_child(children[index]);
  assert(read(descriptor, &count, 1) == 1);
  assert(count == 2);  // finding
}
