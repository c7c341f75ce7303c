// The included program has no bug when FIXED is defined.
#define FIXED
#include "../../buggy/public_reports/tail_read_before_lock.c"
