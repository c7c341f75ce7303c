// A pointer is cleared between its test and its use.
// outcomes: pass crash
// minimum_preemptions: 1
#include "test_threads.h"

int value;
static int* _Atomic pointer = &value;

static void use_pointer(void) {
  if (pointer != NULL) *pointer = 1;  // finding
}

static void clear_pointer(void) { pointer = NULL; }

int main(void) { RUN_THREADS(use_pointer, clear_pointer); }
