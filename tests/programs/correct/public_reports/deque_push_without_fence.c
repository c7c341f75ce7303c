// The included program has no bug when FIXED is defined.
#define FIXED
#include "../../buggy/public_reports/deque_push_without_fence.c"
