// Each kind of private memory has its own version in each of three processes.
#include <string.h>

#include "test_processes.h"

static int global_value;
static _Thread_local int local_value;
static atomic_int step_count;
static int* values[7];

static void check_values(int expected) {
  for (int index = 0; index < 7; ++index) assert(*values[index] == expected);
  assert(atoi(getenv("VALUE")) == expected);
}

static void replace_values(int old_value, int new_value) {
  check_values(old_value);
  for (int index = 0; index < 7; ++index) *values[index] = new_value;
  const char text[] = {'0' + new_value, 0};
  setenv("VALUE", text, 1);
  ++step_count;
  check_values(new_value);
}

static void run_grandchild(void) { replace_values(1, 3); }

static void run_child(void) {
  replace_values(0, 1);
  const pid_t grandchild = start_child(run_grandchild);
  replace_values(1, 4);
  join_child(grandchild);
  check_values(4);
  assert(step_count == 2);
  free(values[3]);
}

int main(void) {
  int stack_value = 0;
  const int flags = MAP_PRIVATE | MAP_ANONYMOUS;
  int* const addresses[] = {&global_value,
                            &local_value,
                            &stack_value,
                            calloc(1, sizeof(int)),
                            calloc(1, 5 << 20),
                            mmap(NULL, 4096, PROT_READ | PROT_WRITE, flags, -1, 0),
                            mmap(NULL, 4096, PROT_NONE, flags, -1, 0)};
  mprotect(addresses[6], 4096, PROT_READ | PROT_WRITE);
  memcpy(values, addresses, sizeof values);
  setenv("VALUE", "0", 1);
  const pid_t child = start_child(run_child);
  replace_values(0, 2);
  join_child(child);
  check_values(2);
  assert(step_count == 1);
}
