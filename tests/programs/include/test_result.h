// Lets a test observe the set of results of a program that passes.
#pragma once

#include <stdlib.h>

// Returns main's exit code: 0 if PASSING_RESULT is not set, else its exclusive or with `result` (0
// to 255).
static inline int report_result(int result) {
  const char* passing_result = getenv("PASSING_RESULT");
  return passing_result != NULL ? result ^ atoi(passing_result) : 0;
}
