// The model would not enforce this limit.
// cause: setrlimit with .*RLIMIT_AS
#include <sys/resource.h>

int main(void) { setrlimit(RLIMIT_AS, &(struct rlimit){1 << 30, 1 << 30}); }
