// Lets a test observe the set of results of a program that passes.
#pragma once

#include <stdlib.h>

// Returns main's exit code: `result` (0 to 255) if REPORT_RESULT is set, else 0.
static inline int report_result(int result) { return getenv("REPORT_RESULT") ? result : 0; }
