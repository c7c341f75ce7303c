// No byte after the operands of input and output functions is accessed.
// bound: 0
// settings: max_switches = 0
#define ACCESS_OUTSIDE
#include "../../buggy/races/io_buffers.c"
