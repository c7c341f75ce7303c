// A histogram's count, sum and buckets are separate atomics, so a snapshot can hold part of an
// observation. The fix redirects observers to a second shard and waits for those of the first.
// Report: https://github.com/prometheus/client_golang/issues/275
// bound: 1
// outcomes: pass assertion
// minimum_preemptions: 1
#include <algorithm>
#include <array>
#include <atomic>
#include <cassert>
#include <cmath>
#include <iomanip>
#include <iostream>
#include <random>
#include <syncstream>
#include <thread>
#include <vector>

class Histogram {
 public:
  void observe_value(double value) {
    Shard& shard = shards_[started_.fetch_add(2, std::memory_order_acquire) % 2];
    shard.buckets[value < 1.0 ? 0 : 1].fetch_add(1, std::memory_order_relaxed);
    shard.sum.fetch_add(value, std::memory_order_relaxed);
    shard.count.fetch_add(1, std::memory_order_release);
  }

  void print_first_interval() {
    const Shard& shard = shards_[0];
#ifdef FIXED
    const unsigned started_count = started_.fetch_add(1, std::memory_order_acq_rel) / 2;
    while (shard.count.load(std::memory_order_acquire) != started_count) std::this_thread::yield();
#endif
    const unsigned count = shard.count;
    std::osyncstream(std::cout) << "count " << count << " sum " << std::setprecision(3)
                                << shard.sum.load() << std::endl;
    assert(shard.buckets[0] + shard.buckets[1] == count);
  }

 private:
  struct Shard {
    std::array<std::atomic<unsigned>, 2> buckets{};
    std::atomic<double> sum = 0;
    std::atomic<unsigned> count = 0;
  };

  std::array<Shard, 2> shards_;
  std::atomic<unsigned> started_ = 0;  // Bit 0 selects the shard; the others count observations.
};

double measure_median_latency(unsigned seed) {
  std::mt19937 generator(seed);
  std::lognormal_distribution<double> distribution;
  std::vector<double> latencies(501);
  std::generate(latencies.begin(), latencies.end(), [&] { return distribution(generator); });
  std::sort(latencies.begin(), latencies.end());
  return latencies[latencies.size() / 2];
}

int main() {
  Histogram histogram;
  std::vector<std::jthread> clients;
  for (unsigned seed = 1; seed <= 2; ++seed) {
    clients.emplace_back([&histogram, seed] {
      const double latency = measure_median_latency(seed);
      std::osyncstream(std::cout) << "client " << seed << ": " << latency << " ms\n";
      histogram.observe_value(latency);
    });
  }
  histogram.print_first_interval();
}
