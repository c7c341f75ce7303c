// A system call without a model is refused by its number and source line.
// cause: system call 300 at unknown_system_call.c:5
#include <sys/fanotify.h>

int main(void) { return fanotify_init(0, 0) < 0; }
