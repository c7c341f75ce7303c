// The receiver overwrites NOTIFYING, reads its own value as the sender's, and frees the channel.
// Report: https://github.com/faern/oneshot/issues/87
// outcomes: pass use_after_free
// minimum_preemptions: 1
#include "test_threads.h"

enum { WAITING, NOTIFYING, DELIVERED, CLOSED };
static atomic_int* channel;

static void notify_receiver(void) {
  if (atomic_exchange(channel, NOTIFYING) == CLOSED) {
    free(channel);
    return;
  }
  *channel = DELIVERED;  // finding
}

static void close_receiver(void) {
  int previous = WAITING;
#ifdef FIXED
  atomic_compare_exchange_strong(channel, &previous, CLOSED);
#else
  previous = atomic_exchange(channel, CLOSED);
#endif
  if (previous == WAITING) return;
  while (*channel == NOTIFYING) __builtin_ia32_pause();
  free(channel);  // finding
}

int main(void) {
  channel = calloc(1, sizeof(*channel));
  RUN_THREADS(notify_receiver, close_receiver);
}
