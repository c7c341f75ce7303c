// No byte after the operands of string functions and conversions is accessed.
// bound: 0
// settings: max_switches = 0
#define ACCESS_OUTSIDE
#include "../../buggy/races/string_operands.c"
