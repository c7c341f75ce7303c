// The included program has no bug when FIXED is defined.
// bound: 1
#define FIXED
#include "../../buggy/public_reports/torn_histogram.cpp"
