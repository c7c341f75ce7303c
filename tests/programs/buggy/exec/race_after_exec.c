// The race detector covers the new program.
// outcomes: data_race
// bound: 1
#include "test_processes.h"

static volatile int value;
static void write_value(void) { value = 1; }  // finding
static void execute_again(void) { execl("/proc/self/exe", "child", "race", NULL); }

int main(int argument_count, char** arguments) {
  (void)arguments;
  write_value();
  if (argument_count == 1) {
    join_child(start_child(execute_again));
  } else {
    RUN_THREADS(write_value, write_value);
  }
}
