// A system call without a model is refused by its number.
// cause: system call 294
#include <sys/inotify.h>

int main(void) { return inotify_init1(0) < 0; }
