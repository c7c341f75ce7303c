// The included program has no bug when FIXED is defined.
#define FIXED
#include "../../buggy/public_reports/reclamation_at_thread_exit.c"
