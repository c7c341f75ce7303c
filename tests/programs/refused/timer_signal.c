// CPU time advances only by clock readings, so its timers would never expire.
// cause: setitimer on a CPU clock
#include <stddef.h>
#include <sys/time.h>

int main(void) { setitimer(ITIMER_PROF, &(struct itimerval){.it_value.tv_usec = 1000}, NULL); }
