// Each thread has its own exception state across switches during unwinding and in a handler.
#include <atomic>
#include <cassert>
#include <exception>

#include "test_threads.h"

std::atomic<int> counter;

struct Guard {
  ~Guard() {
    ++counter;
    assert(std::uncaught_exceptions() == 1);
  }
};

void throw_ticket() {
  const int ticket = ++counter;
  try {
    try {
      Guard guard;
      throw ticket;
    } catch (...) {
      ++counter;
      throw;
    }
  } catch (int value) {
    assert(value == ticket);
  }
}

int main() { RUN_THREADS(throw_ticket, throw_ticket); }
