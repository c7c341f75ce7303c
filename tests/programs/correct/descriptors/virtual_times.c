// Timers, timeouts and modification times follow the virtual clock.
// bound: 1
#include <errno.h>
#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include "test_threads.h"

static int timer;

static void wait_for_timer(void) {
  struct epoll_event event = {EPOLLIN};
  const int epoll = epoll_create1(0);
  epoll_ctl(epoll, EPOLL_CTL_ADD, timer, &event);
  assert(epoll_wait(epoll, &event, 1, -1) == 1);
  for (uint64_t total = 0, count; total < 2; total += count) assert(read(timer, &count, 8) == 8);
}

static void start_timer(void) {
  timerfd_settime(timer, 0, &(struct itimerspec){{50}, {100}}, NULL);
}

int main(void) {
  struct stat before, after;
  int sockets[2];
  const int file = creat("file", 0600);
  timer = timerfd_create(CLOCK_MONOTONIC, 0);
  RUN_THREADS(wait_for_timer, start_timer);
  socketpair(AF_UNIX, SOCK_STREAM, 0, sockets);
  setsockopt(sockets[0], SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){7}, sizeof(struct timeval));
  assert(read(sockets[0], &after, 1) == -1 && errno == EAGAIN);
  assert(fstat(file, &before) == 0 && write(file, "x", 1) == 1 && fstat(file, &after) == 0);
  assert(after.st_mtime - before.st_mtime >= 157 && after.st_mtime <= time(NULL));
}
