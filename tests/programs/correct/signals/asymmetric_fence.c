#define FIXED
#include "../../buggy/signals/asymmetric_fence.c"
