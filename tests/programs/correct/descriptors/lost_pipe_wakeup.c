#define FIXED
#include "../../buggy/descriptors/lost_pipe_wakeup.c"
