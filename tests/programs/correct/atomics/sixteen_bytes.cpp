// Operations on a 16-byte std::atomic are one step each.
// flags: -latomic
// schedule_counts: 3 9 20
#include <atomic>
#include <cassert>

#include "test_threads.h"

struct Pair {
  long first;
  long second;
};
std::atomic<Pair> pair;

void update_pair() {
  const Pair value = pair.load();
  assert(value.first == value.second);
  pair.store({value.first + 1, value.second + 1});
}

int main() { RUN_THREADS(update_pair, update_pair); }
