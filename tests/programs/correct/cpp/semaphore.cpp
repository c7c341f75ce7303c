// std::binary_semaphore orders release before acquire.
// bound: 1
#include <cassert>
#include <semaphore>

#include "test_threads.h"

std::binary_semaphore semaphore(0);
int payload;

void produce_payload() {
  payload = 1;
  semaphore.release();
}

void consume_payload() {
  semaphore.acquire();
  assert(payload == 1);
}

int main() { RUN_THREADS(consume_payload, produce_payload); }
