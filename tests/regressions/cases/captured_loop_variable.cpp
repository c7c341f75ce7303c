// A lambda captures a loop's variable by reference, and the join follows the loop.
#include <thread>
#include <vector>

long total_size;
std::vector<int> dirty_flags = {0, 1, 0};

int main() {
  std::vector<std::thread> threads;
  for (size_t shard = 0; shard < dirty_flags.size(); ++shard) {
    if (!dirty_flags[shard]) continue;
    long size = 4096 * shard;
    threads.emplace_back([&] { total_size += size; });
  }
  for (auto& thread : threads) thread.join();
}
