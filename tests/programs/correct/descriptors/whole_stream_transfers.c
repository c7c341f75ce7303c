// No read omits bytes that it waits for, or that the program knows to have arrived. The rest of a
// short read causes another edge-triggered event.
// bound: 1
#include <poll.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include "test_threads.h"

enum { kSize = 2000 };

static int sockets[2];
static char message[kSize];

static void send_message(void) { assert(send(sockets[0], message, kSize, 0) == kSize); }

static ssize_t receive_bytes(int flags) { return recv(sockets[1], message, kSize, flags); }

static void transfer_messages(void) {
  send_message();
  assert(receive_bytes(MSG_WAITALL) == kSize);

  int size = 0;
  send_message();
  assert(ioctl(sockets[1], FIONREAD, &size) == 0 && receive_bytes(0) == size);

  send_message();
  assert(receive_bytes(receive_bytes(MSG_PEEK) == kSize ? 0 : MSG_WAITALL) == kSize);

  const int epoll = epoll_create1(0);
  struct epoll_event event = {EPOLLIN | EPOLLET};
  epoll_ctl(epoll, EPOLL_CTL_ADD, sockets[1], &event);
  send_message();
  for (size = 0; size < kSize; size += receive_bytes(0))
    assert(epoll_wait(epoll, &event, 1, -1) == 1);

  send_message();
  shutdown(sockets[0], SHUT_WR);
  assert(poll(&(struct pollfd){sockets[1], POLLRDHUP}, 1, 0) == 1 && receive_bytes(0) == kSize);
}

int main(void) {
  assert(socketpair(AF_UNIX, SOCK_STREAM, 0, sockets) == 0);
  RUN_THREADS(transfer_messages);
}
