// inotify is refused by name.
// cause: not supported: inotify_init1
#include <sys/inotify.h>

int main(void) { return inotify_init1(0) < 0; }
