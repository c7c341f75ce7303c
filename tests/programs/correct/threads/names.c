// Each thread has its own name.
#include <string.h>

#include "test_threads.h"

static atomic_int counter;

static void check_name(const char* expected) {
  char name[16];
  assert(pthread_setname_np(pthread_self(), expected) == 0);
  ++counter;
  assert(pthread_getname_np(pthread_self(), name, sizeof name) == 0);
  assert(strcmp(name, expected) == 0);
}

static void run_first(void) { check_name("first"); }

static void run_second(void) { check_name("second"); }

int main(void) { RUN_THREADS(run_first, run_second); }
