// The included program has no bug when FIXED is defined.
// settings: max_steps = 4000
#define FIXED
#include "../../buggy/public_reports/barrier_rereads_count.c"
