// Concurrent use of std::cout and of separate string streams is not a race.
// bound: 1
#include <atomic>
#include <iostream>
#include <sstream>

#include "test_threads.h"

std::atomic<int> counter;

void print_ticket() {
  std::ostringstream stream;
  stream << "ticket " << ++counter << ' ' << 1.5;
  std::cout << stream.str() << std::endl;
}

int main() { RUN_THREADS(print_ticket, print_ticket); }
