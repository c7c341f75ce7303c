// A blocking send that exceeds the socket's buffers arrives whole, over a resolved address.
// bound: 1
#include <netdb.h>
#include <string.h>
#include <unistd.h>

#include "test_threads.h"

static char sent[100000] = {1, [50000] = 2, [99999] = 3};
static char received[sizeof sent + 1];
static const int kBufferSize = 4096;
static struct addrinfo* address;
static int listener;

static void receive_data(void) {
  const int connection = accept(listener, NULL, NULL);
  assert(recv(connection, received, sizeof received, MSG_WAITALL) == sizeof sent);
  assert(memcmp(sent, received, sizeof sent) == 0);
}

static void send_data(void) {
  const int connection = socket(AF_INET, SOCK_STREAM, 0);
  setsockopt(connection, SOL_SOCKET, SO_SNDBUF, &kBufferSize, sizeof kBufferSize);
  assert(connect(connection, address->ai_addr, address->ai_addrlen) == 0);
  assert(send(connection, sent, sizeof sent, 0) == sizeof sent && close(connection) == 0);
}

int main(void) {
  const struct addrinfo hints = {.ai_flags = AI_ADDRCONFIG, .ai_socktype = SOCK_STREAM};
  assert(getaddrinfo("localhost", "0", &hints, &address) == 0);
  listener = socket(AF_INET, SOCK_STREAM, 0);
  setsockopt(listener, SOL_SOCKET, SO_RCVBUF, &kBufferSize, sizeof kBufferSize);
  assert(bind(listener, address->ai_addr, address->ai_addrlen) == 0 && listen(listener, 1) == 0);
  getsockname(listener, address->ai_addr, &address->ai_addrlen);
  RUN_THREADS(receive_data, send_data);
}
