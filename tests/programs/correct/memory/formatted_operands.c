// No byte after the operands of printf, scanf and their relatives is accessed.
// bound: 0
// settings: max_switches = 0
#define ACCESS_OUTSIDE
#include "../../buggy/races/formatted_operands.c"
