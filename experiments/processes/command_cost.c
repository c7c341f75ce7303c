// The cost of a command. `command_cost before` runs one before the threads, `between` runs one in
// each thread, and `none` runs none.
#include <pthread.h>
#include <stdlib.h>
#include <string.h>

static _Atomic int count;
static const char* mode;

static void run_command(const char* position) {
  if (strcmp(mode, position) == 0 && system("rm -f base.log srv*.log 2> /dev/null") != 0) abort();
}

static void* increment_count(void* unused) {
  for (int index = 0; index < 4; ++index) ++count;
  run_command("between");
  for (int index = 0; index < 4; ++index) ++count;
  return unused;
}

int main(int argument_count, char** arguments) {
  mode = arguments[argument_count - 1];
  run_command("before");
  pthread_t threads[3];
  for (int index = 0; index < 3; ++index) pthread_create(&threads[index], 0, increment_count, 0);
  for (int index = 0; index < 3; ++index) pthread_join(threads[index], NULL);
}
