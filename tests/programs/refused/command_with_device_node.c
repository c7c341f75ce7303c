// A refusal within a command names the call, the command and the line of `system`.
// cause: the system call mknodat, in the command `cp -R /dev/null copy` at
// .*command_with_device_node.c:5
#include <stdlib.h>

int main(void) { return system("cp -R /dev/null copy"); }
