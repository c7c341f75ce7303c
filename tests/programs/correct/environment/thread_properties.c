// The different interfaces to a thread's name, CPU and priority agree.
// bound: 1
#include <errno.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "test_threads.h"

static void check_properties(void) {
  char name[16];
  assert(prctl(PR_SET_NAME, "a-name-of-20-letters") == 0);
  assert(pthread_getname_np(pthread_self(), name, sizeof name) == 0);
  assert(strcmp(name, "a-name-of-20-le") == 0);
  assert(pthread_setname_np(pthread_self(), "writer") == 0);
  assert(prctl(PR_GET_NAME, name) == 0 && strcmp(name, "writer") == 0);

  unsigned cpu, node;
  assert(getcpu(&cpu, &node) == 0 && (int)cpu == sched_getcpu() && node == 0);
  assert(syscall(SYS_getcpu, &cpu, NULL, NULL) == 0 && (int)cpu == sched_getcpu());
  assert(getpriority(PRIO_PROCESS, 0) == 0);
}

int main(void) {
  assert(syscall(SYS_get_mempolicy, NULL, NULL, 0, NULL, 0) == -1 && errno == ENOSYS);
  assert(syscall(SYS_set_mempolicy, 0, NULL, 0) == 0);
  RUN_THREADS(check_properties, check_properties);
}
