// std::atomic::wait on a type that is wider than a futex word.
#include <atomic>
#include <cassert>

#include "test_threads.h"

std::atomic<long> state;
int payload;

void produce_payload() {
  payload = 1;
  state = 1;
  state.notify_one();
}

void consume_payload() {
  state.wait(0);
  assert(payload == 1);
}

int main() { RUN_THREADS(consume_payload, produce_payload); }
