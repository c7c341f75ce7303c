// The program for comparisons with other tools: THREADS threads each do OPERATIONS fetch_add
// operations, with ROUNDS rounds of hashing after each. With "value" as the last argument, the
// hashing starts from the result of the operation, so the work depends on the order of the threads.
//
//   counter_benchmark THREADS OPERATIONS ROUNDS thread|value

#include <atomic>
#include <cassert>
#include <cstdint>
#include <string>
#include <thread>
#include <vector>

int main(int argument_count, char** arguments) {
  if (argument_count != 5) return 2;
  const int thread_count = std::stoi(arguments[1]);
  const int operation_count = std::stoi(arguments[2]);
  const int round_count = std::stoi(arguments[3]);
  const bool uses_value = std::string(arguments[4]) == "value";

  std::atomic<int> counter = 0;
  const auto run_operations = [&](int thread) {
    for (int operation = 0; operation < operation_count; ++operation) {
      const int value = counter.fetch_add(1);
      uint64_t hash = 1 + thread + (uses_value ? value * thread_count : 0);
      for (int round = 0; round < round_count; ++round)
        hash = (hash ^ hash >> 29) * 0x9e3779b97f4a7c15;
      assert(hash != 0);
    }
  };
  std::vector<std::thread> threads;
  for (int thread = 0; thread < thread_count; ++thread)
    threads.emplace_back(run_operations, thread);
  for (std::thread& thread : threads) thread.join();
  assert(counter == thread_count * operation_count);
}
