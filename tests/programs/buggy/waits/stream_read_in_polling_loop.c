// An iteration that changes only the position of a stream is no spin.
// outcomes: pass assertion
// bound: 1
#include <stdio.h>

#include "test_threads.h"

atomic_bool is_cancelled;

static void validate_input(void) {
  static char input[] = "0000000000?";
  FILE* stream = fmemopen(input, sizeof input, "r");
  while (!is_cancelled) {
    assert(fgetc(stream) == '0');  // finding
  }
}

static void cancel_validation(void) { is_cancelled = true; }

int main(void) { RUN_THREADS(validate_input, cancel_validation); }
