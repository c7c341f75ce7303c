// std::latch orders count_down before wait.
#include <cassert>
#include <latch>

#include "test_threads.h"

std::latch latch(1);
int payload;

void produce_payload() {
  payload = 1;
  latch.count_down();
}

void consume_payload() {
  latch.wait();
  assert(payload == 1);
}

int main() { RUN_THREADS(consume_payload, produce_payload); }
