// The included program has no bug when FIXED is defined.
#define FIXED
#include "../../buggy/public_reports/send_on_closed_channel.c"
