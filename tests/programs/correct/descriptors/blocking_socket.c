// Threads synchronize through a pair of connected sockets.
#include <sys/socket.h>

#include "test_threads.h"

static int descriptors[2];

static void receive_byte(void) {
  char byte;
  assert(recv(descriptors[0], &byte, 1, 0) == 1);
}

static void send_byte(void) { assert(send(descriptors[1], "x", 1, 0) == 1); }

int main(void) {
  assert(socketpair(AF_UNIX, SOCK_STREAM, 0, descriptors) == 0);
  RUN_THREADS(receive_byte, send_byte);
}
