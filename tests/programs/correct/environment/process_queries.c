// Queries reflect what the program has done, and invalid arguments fail as on Linux.
#include <errno.h>
#include <malloc.h>
#include <sched.h>
#include <signal.h>
#include <sys/ioctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/sysinfo.h>
#include <sys/times.h>
#include <time.h>
#include <unistd.h>

#include "test_threads.h"

static void check_heap_statistics(void) {
  const size_t initial_size = mallinfo2().uordblks;
  void* volatile block = malloc(10000);
  assert(mallinfo2().uordblks >= initial_size + 10000);
  free(block);
  assert(mallinfo2().uordblks == initial_size);
}

static void check_times(void) {
  struct sysinfo before, after;
  sysinfo(&before);
  sleep(2);
  sysinfo(&after);
  assert(after.uptime > before.uptime);
  struct rusage usage = {0};
  while (usage.ru_utime.tv_sec == 0 && usage.ru_utime.tv_usec < 20000)
    getrusage(RUSAGE_SELF, &usage);
  struct tms ticks;
  times(&ticks);
  assert(ticks.tms_utime > 0);
  assert(clock_gettime(1000, &(struct timespec){0}) == -1 && errno == EINVAL);
}

static void check_alternate_stack(void) {
  static char bytes[1 << 16];
  stack_t stack;
  assert(sigaltstack(&(stack_t){bytes, 0, 1}, NULL) == -1 && errno == ENOMEM);
  assert(sigaltstack(&(stack_t){bytes, 0, sizeof bytes}, &stack) == 0 &&
         stack.ss_flags == SS_DISABLE);
  assert(sigaltstack(NULL, &stack) == 0 && stack.ss_sp == bytes && stack.ss_size == sizeof bytes);
}

static void check_send_queue(void) {
  int sockets[2], size;
  socketpair(AF_UNIX, SOCK_STREAM, 0, sockets);
  assert(write(sockets[0], "a", 1) == 1 && ioctl(sockets[0], TIOCOUTQ, &size) == 0 && size > 0);
  assert(read(sockets[1], &size, 1) == 1 && ioctl(sockets[0], TIOCOUTQ, &size) == 0 && size == 0);
}

int main(void) {
  check_heap_statistics();
  check_times();
  check_alternate_stack();
  check_send_queue();
  assert(sched_setscheduler(0, SCHED_OTHER, &(struct sched_param){5}) == -1 && errno == EINVAL);
}
