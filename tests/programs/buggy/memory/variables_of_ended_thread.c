// Main reads a local and a thread-local variable of a thread that it has joined.
// outcomes: use_after_free
#include "test_threads.h"

static _Thread_local int thread_local_value;
int* volatile pointers[2];
volatile int observed;

static void publish_variables(void) {
  int local_value = 1;
  pointers[0] = &local_value;
  pointers[1] = &thread_local_value;
}

int main(void) {
  RUN_THREADS(publish_variables);
  observed = *pointers[0];  // finding
  observed = *pointers[1];  // finding
}
