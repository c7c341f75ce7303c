// The included program has no bug when FIXED is defined.
#define FIXED
#include "../../buggy/public_reports/unwrapped_ring_index.c"
