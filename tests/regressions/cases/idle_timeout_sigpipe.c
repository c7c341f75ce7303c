// The test assumes only that the server's idle timeout of 10 s never expires. FIXED ignores
// SIGPIPE.
#include <assert.h>
#include <pthread.h>
#include <signal.h>
#include <sys/socket.h>
#include <unistd.h>
static int sockets[2];
static void* echo_bytes(void* argument) {
  for (char byte; read(sockets[1], &byte, 1) == 1;) write(sockets[1], &byte, 1);
  close(sockets[1]);
  return argument;
}
int main(void) {
#ifdef FIXED
  signal(SIGPIPE, SIG_IGN);
#endif
  socketpair(AF_UNIX, SOCK_STREAM, 0, sockets);
  const struct timeval timeout = {10, 0};
  setsockopt(sockets[1], SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout);
  pthread_t server;
  pthread_create(&server, NULL, echo_bytes, NULL);
  for (char byte = 0; byte < 2; ++byte) {
    assert(write(sockets[0], &byte, 1) == 1);
    assert(read(sockets[0], &byte, 1) == 1);
  }
  close(sockets[0]);
  pthread_join(server, NULL);
}
