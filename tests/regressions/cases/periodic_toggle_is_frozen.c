// A background thread takes a link down and up again. Main checks the link and then uses it.
#include <assert.h>
#include <pthread.h>
#include <stdatomic.h>
#include <unistd.h>

#ifndef ROUND_COUNT
#define ROUND_COUNT 4
#endif

static atomic_int should_stop, is_link_up = 1;
long flap_count;

static void* flap_link(void* unused) {
  while (!should_stop) {
    is_link_up = 0;
    usleep(1000);
    is_link_up = 1;
    usleep(1000);
#ifdef CONTROL
    ++flap_count;  // Nothing reads it, but the loop is no longer taken for a spin.
#endif
  }
  return unused;
}

int main(void) {
  pthread_t thread;
  pthread_create(&thread, NULL, flap_link, NULL);
  for (int round = 0; round < ROUND_COUNT; ++round) usleep(10100);
  const int was_link_up = is_link_up;
#ifndef FIXED
  assert(is_link_up == was_link_up);
#endif
  should_stop = 1;
  pthread_join(thread, NULL);
}
