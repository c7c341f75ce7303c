// The server reads one request per edge-triggered event, but two requests can share an event.
// outcomes: pass deadlock
#include <sys/epoll.h>
#include <sys/socket.h>

#include "test_threads.h"

static int sockets[2];
static int epoll;

static void serve_requests(void) {
  for (int request_count = 0; request_count < 2;) {
    struct epoll_event event;
    char request;
    assert(epoll_wait(epoll, &event, 1, -1) == 1);
    while (recv(sockets[0], &request, 1, MSG_DONTWAIT) == 1) {
      ++request_count;
#ifndef FIXED
      break;
#endif
    }
  }
}

static void send_requests(void) {
  assert(send(sockets[1], "a", 1, 0) == 1 && send(sockets[1], "b", 1, 0) == 1);
}

int main(void) {
  assert(socketpair(AF_UNIX, SOCK_STREAM, 0, sockets) == 0);
  epoll = epoll_create1(0);
  epoll_ctl(epoll, EPOLL_CTL_ADD, sockets[0], &(struct epoll_event){EPOLLIN | EPOLLET});
  RUN_THREADS(serve_requests, send_requests);
}
