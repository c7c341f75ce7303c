// system creates a child process.
// cause: system|spawn|clone
#include <stdlib.h>

int main(void) { return system("exit 0"); }
