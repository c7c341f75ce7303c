// The included program has no bug when FIXED is defined.
// bound: 3
#define FIXED
#include "../../buggy/public_reports/deleter_evicts_successor.cpp"
