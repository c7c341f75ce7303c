// A system call without a model is refused by its number and source line.
// cause: system call 294 at unknown_system_call.c:5
#include <sys/inotify.h>

int main(void) { return inotify_init1(0) < 0; }
