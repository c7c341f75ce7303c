// The named return value optimization gives variables of different blocks one stack slot.
#include <cassert>

struct Range {
  int begin, end;
};

volatile int limit = 2;

[[gnu::noinline]] int get_limit() { return limit; }
[[gnu::noinline]] void fill_range(Range& range) { range = {0, limit}; }

[[gnu::noinline]] Range make_range(bool is_full) {
  if (is_full) {
    Range range;
    fill_range(range);
    return range;
  }
  return {1, get_limit()};
}

int main() { assert(make_range(limit == 2).end == make_range(limit != 2).end); }
