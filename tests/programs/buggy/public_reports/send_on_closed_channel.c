// A sender sets SENT on a closed channel and reclaims the message while the receiver reads it.
// Report: https://github.com/tokio-rs/tokio/pull/4226
// outcomes: pass data_race
// minimum_preemptions: 1
#include "test_threads.h"

enum { SENT = 1, CLOSED = 2 };
static atomic_uchar state;
int message, received_message;

static void send_message(void) {
  unsigned char previous = 0;
#ifdef FIXED
  atomic_compare_exchange_strong(&state, &previous, SENT);
#else
  previous = atomic_fetch_or(&state, SENT);
#endif
  if (previous & CLOSED) message = 0;  // finding
}

static void close_and_receive(void) {
  state |= CLOSED;
  if (state & SENT) received_message = message;  // finding
}

int main(void) {
  message = 1;
  RUN_THREADS(send_message, close_and_receive);
}
