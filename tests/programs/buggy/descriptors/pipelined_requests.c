// A client sends 20 one-byte requests before it reads a reply. Each takes 768 bytes of a buffer of
// 4,608, so both directions fill.
// outcomes: deadlock
// bound: 0
#include <sys/socket.h>
#include <unistd.h>

#include "test_threads.h"

static int sockets[2];

static void echo_requests(void) {
  for (char byte; read(sockets[1], &byte, 1) == 1;) assert(write(sockets[1], &byte, 1) == 1);
}

static void send_requests(void) {
  char byte = 0;
  for (int index = 0; index < 20; ++index) assert(write(sockets[0], &byte, 1) == 1);
  for (int index = 0; index < 20; ++index) assert(read(sockets[0], &byte, 1) == 1);
  close(sockets[0]);
}

int main(void) {
  assert(socketpair(AF_UNIX, SOCK_STREAM, 0, sockets) == 0);
  for (int index = 0; index < 2; ++index) {
    setsockopt(sockets[index], SOL_SOCKET, SO_SNDBUF, &(int){1}, sizeof(int));
  }
  RUN_THREADS(echo_requests, send_requests);
}
