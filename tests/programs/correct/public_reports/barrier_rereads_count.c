// The included program has no bug when FIXED is defined.
#define FIXED
#include "../../buggy/public_reports/barrier_rereads_count.c"
