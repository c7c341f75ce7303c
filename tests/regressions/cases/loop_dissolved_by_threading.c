// Jump threading replaces this loop by two copies of the scope of `reply`.
#include "test_threads.h"

static volatile bool is_connected;

static __attribute__((noinline)) void connect_server(void) { is_connected = true; }

static void* serve_request(void* reply) {
  *(int*)reply = 1;
  return NULL;
}

__attribute__((noinline)) int send_request(int is_ready) {
  for (;;) {
    int reply;
    if (!is_ready) {
      connect_server();
      is_ready = 1;
      continue;
    }
    pthread_t thread;
    pthread_create(&thread, NULL, serve_request, &reply);
    pthread_join(thread, NULL);
    return reply;
  }
}

int main(void) { return send_request(is_connected) != 1; }
