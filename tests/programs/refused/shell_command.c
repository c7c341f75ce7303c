// system creates a child process.
// cause: a new process
#include <stdlib.h>

int main(void) { return system("exit 0"); }
