// The included program has no bug when FIXED is defined.
#define FIXED
#include "../../buggy/public_reports/notify_without_lock.cpp"
