// `scenarios NAME` runs one of several small concurrent programs.
#include <stdio.h>
#include <string.h>

#include "test_entropy.h"
#include "test_threads.h"

static pthread_mutex_t left_mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_mutex_t right_mutex = PTHREAD_MUTEX_INITIALIZER;
static atomic_ulong counter;
static int total;

static void lock_left_first(void) {
  pthread_mutex_lock(&left_mutex);
  pthread_mutex_lock(&right_mutex);  // awaits right
}

static void lock_right_first(void) {
  pthread_mutex_lock(&right_mutex);
  pthread_mutex_lock(&left_mutex);  // awaits left
}

static void store_total(int value) {
  memcpy(&total, &value, sizeof total);  // racy write
}

static void reset_total(void) { store_total(0); }

static void print_total(void) {
  printf("total \033[2J%d\n", total);  // racy read
}

static void count_up(void) {
  for (int index = 0; index < 500; ++index) ++counter;
}

unsigned entropy;

static void store_entropy(void) {
  counter = entropy;  // nondeterministic store
}

static void write_through_null(void) {
  int* volatile pointer = NULL;
  *pointer = 1;  // crash
}

int main(int argc, char** argv) {
  assert(argc == 2);
  if (strcmp(argv[1], "deadlock") == 0) RUN_THREADS(lock_left_first, lock_right_first);
  if (strcmp(argv[1], "race") == 0) RUN_THREADS(reset_total, print_total);
  if (strcmp(argv[1], "loop") == 0) RUN_THREADS(count_up, count_up);
  if (strcmp(argv[1], "nondeterminism") == 0) {
    entropy = read_entropy();
    RUN_THREADS(store_entropy);
  }
  if (strcmp(argv[1], "crash") == 0) RUN_THREADS(write_through_null);
}
