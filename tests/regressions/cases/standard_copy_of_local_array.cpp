// A correct program: std::copy_n fills a local array, from which the quorum's index is read. With
// FIXED, the array is static. `g++ -O2` passes both.
#include <algorithm>
#include <array>
#include <cassert>
#include <thread>

void check_quorum_index(const long* match_indexes, size_t replica_count) {
#ifdef FIXED
  static
#endif
      std::array<long, 8>
          indexes{};
  std::copy_n(match_indexes, replica_count, indexes.begin());
  assert(indexes[1] == 5);
}

int main() {
  const long match_indexes[] = {4, 5, 6};
  std::thread(check_quorum_index, match_indexes, 3).join();
}
