// Plain data is handed over through each kind of kernel object.
// bound: 1
#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/file.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include "test_threads.h"

static int values[7];
static int pipe_ends[2], sockets[2], counter, epoll, locked_file;

static void publish_values(void) {
  values[0] = 1;
  eventfd_write(counter, 1);
  values[1] = 1;
  epoll_ctl(epoll, EPOLL_CTL_ADD, counter, &(struct epoll_event){EPOLLIN, {&values[1]}});
  values[2] = 1;
  close(pipe_ends[1]);
  values[3] = 1;
  shutdown(sockets[1], SHUT_WR);
  values[4] = 1;
  flock(locked_file, LOCK_UN);
  values[5] = 1;
  mkdir("ready", 0700);
  values[6] = 1;
  assert(write(locked_file, "x", 1) == 1);
}

static void receive_values(void) {
  struct epoll_event event;
  char byte;
  const int file = open("lock", O_RDONLY);
  assert(poll(&(struct pollfd){counter, POLLIN}, 1, -1) == 1 && values[0] == 1);
  assert(epoll_wait(epoll, &event, 1, -1) == 1 && *(int*)event.data.ptr == 1);
  assert(read(pipe_ends[0], &byte, 1) == 0 && values[2] == 1);
  assert(recv(sockets[0], &byte, 1, 0) == 0 && values[3] == 1);
  assert(flock(file, LOCK_EX) == 0 && values[4] == 1);
  if (access("ready", F_OK) == 0) assert(values[5] == 1);
  if (read(file, &byte, 1) == 1) assert(values[6] == 1);
}

int main(void) {
  assert(pipe(pipe_ends) == 0 && socketpair(AF_UNIX, SOCK_STREAM, 0, sockets) == 0);
  counter = eventfd(0, 0);
  epoll = epoll_create1(0);
  locked_file = creat("lock", 0600);
  flock(locked_file, LOCK_EX);
  RUN_THREADS(receive_values, publish_values);
}
