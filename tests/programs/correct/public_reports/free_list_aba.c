// The included program has no bug when FIXED is defined.
// flags: -mcx16 -latomic
#define FIXED
#include "../../buggy/public_reports/free_list_aba.c"
