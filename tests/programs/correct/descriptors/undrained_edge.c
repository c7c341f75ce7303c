#define FIXED
#include "../../buggy/descriptors/undrained_edge.c"
