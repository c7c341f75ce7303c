// Streams of popen in both directions, with more data than a pipe holds.
// bound: 0
// settings: max_switches = 1
#include <assert.h>
#include <errno.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>

int main(void) {
  char line[64];
  assert(popen("true", "rw") == NULL && errno == EINVAL);

  // The second command must not inherit the first stream, or the first would never end.
  FILE* sorted = popen("sort > sorted", "w");
  FILE* counted = popen("wc -l > count; exit 3", "w");
  fputs("b\na\n", sorted);
  fputs("1\n2\n3\n", counted);
  assert(pclose(sorted) == 0);
  assert(WEXITSTATUS(pclose(counted)) == 3);

  FILE* stream = popen("cat sorted count", "r");
  line[fread(line, 1, sizeof line - 1, stream)] = 0;
  assert(strcmp(line, "a\nb\n3\n") == 0 && pclose(stream) == 0);

  // The command gets the signal, and the program does not.
  stream = popen("exec yes", "r");
  assert(fgets(line, sizeof line, stream) != NULL && strcmp(line, "y\n") == 0);
  const int status = pclose(stream);
  assert(WIFSIGNALED(status) && WTERMSIG(status) == SIGPIPE);
}
