// A correct table indexed by descriptor: an entry is cleared before close, so the thread that gets
// the number next owns it. FIXED keeps the descriptors open.
#include <assert.h>
#include <pthread.h>
#include <sys/socket.h>
#include <unistd.h>
void* connections[64];
static void* serve_connection(void* connection) {
  const int descriptor = socket(AF_INET, SOCK_STREAM, 0);
  assert(connections[descriptor] == NULL);
  connections[descriptor] = connection;
  shutdown(descriptor, SHUT_RDWR);
  connections[descriptor] = NULL;
#ifndef FIXED
  close(descriptor);
#endif
  return NULL;
}
int main(void) {
  pthread_t worker;
  pthread_create(&worker, NULL, serve_connection, "first");
  serve_connection("second");
  pthread_join(worker, NULL);
}
