#define FIXED
#include "../../buggy/signals/lost_signal.c"
