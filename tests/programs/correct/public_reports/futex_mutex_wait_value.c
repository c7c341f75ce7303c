// The included program has no bug when FIXED is defined.
#define FIXED
#include "../../buggy/public_reports/futex_mutex_wait_value.c"
