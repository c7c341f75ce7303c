#pragma once

#include <cassert>
#include <thread>

// A producer pushes 1 and 2 while a consumer pops twice; main then drains the queue. Each value
// must arrive once and in order. Returns the number of values that the consumer received.
int test_queue(auto try_push, auto try_pop) {
  int received_count = 0;
  const auto receive_value = [&] {
    int value = 0;
    if (!try_pop(value)) return false;
    ++received_count;
    assert(value == received_count);
    return true;
  };
  std::thread producer([&] { assert(try_push(1) && try_push(2)); });
  std::thread consumer([&] {
    receive_value();
    receive_value();
  });
  producer.join();
  consumer.join();
  const int concurrent_count = received_count;
  while (receive_value()) {
  }
  assert(received_count == 2);
  return concurrent_count;
}
