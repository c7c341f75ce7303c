// Both sides assume that one call moves a whole message.
// outcomes: pass assertion
// minimum_preemptions: 1
// bound: 1
#include <sys/socket.h>

#include "test_threads.h"

static int sockets[2];

static void send_message(void) {
  static const char message[2000];
  const ssize_t size = send(sockets[0], message, sizeof message, MSG_DONTWAIT);
  assert(size == sizeof message || size == 1448);
  assert(size == sizeof message);  // finding
}

static void receive_message(void) {
  char message[2000];
  const ssize_t size = recv(sockets[1], message, sizeof message, 0);
  assert(size == sizeof message || size == 1448);
  assert(size != 1448);  // finding
}

int main(void) {
  assert(socketpair(AF_UNIX, SOCK_STREAM, 0, sockets) == 0);
  RUN_THREADS(send_message, receive_message);
}
