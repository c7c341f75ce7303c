#define FIXED
#include "../../buggy/files/rename_during_read.c"
