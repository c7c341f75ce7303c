// Prints the miss time of eviction policies on a trace from trace_probe.patch.
// Usage: simulate_policies TRACE CACHE_BYTES

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstdint>
#include <cstdio>
#include <fstream>
#include <string>
#include <vector>

namespace {

struct Entry {
  double size_bytes = 0;
  double time_us = 0;
  uint64_t last_use = 0;
  uint32_t hit_count = 0;
  bool is_cached = false;
};

struct Trace {
  std::vector<Entry> entries;
  std::vector<uint32_t> uses;  // Indexes of `entries`.
  uint32_t schedule_count = 0;
};

Trace read_trace(const char* path) {
  constexpr double kTicksPerMicrosecond = 2600;
  std::ifstream file(path, std::ios::binary | std::ios::ate);
  std::vector<uint32_t> words(file.tellg() / sizeof(uint32_t));
  file.seekg(0).read(reinterpret_cast<char*>(words.data()), std::ssize(words) * 4);
  Trace trace;
  for (size_t index = 0; index + 6 < words.size(); ++index) {
    const uint32_t number = words[index] & INT32_MAX;
    trace.entries.resize(std::max<size_t>(trace.entries.size(), number + 1));
    trace.uses.push_back(number);
    if (words[index] == number) continue;
    // A larger value is the growth of a hash table.
    const double heap_bytes = words[index + 1] > 4'000'000 ? 2000 : words[index + 1];
    trace.entries[number] = {std::max(heap_bytes + static_cast<int32_t>(words[index + 2]), 500.0),
                             words[index + 3] / kTicksPerMicrosecond};
    trace.schedule_count = words[index + 5];
    index += 5;
  }
  return trace;
}

// An `evicted_share` of 0 drops half of the entries, and any other that share of the bytes.
void simulate_policy(const Trace& trace, double cache_bytes, double exponent,
                     double evicted_share) {
  std::vector<Entry> entries = trace.entries;
  std::vector<Entry*> cached;
  std::array<double, 3> times_us{};
  double used_bytes = 0;
  for (uint64_t now = 0; now < trace.uses.size(); ++now) {
    Entry& entry = entries[trace.uses[now]];
    entry.last_use = now;
    entry.hit_count = entry.is_cached ? entry.hit_count + 1 : 0;
    if (entry.is_cached) continue;
    entry.is_cached = true;
    cached.push_back(&entry);
    times_us[3 * now / trace.uses.size()] += 3 * entry.time_us / trace.schedule_count;
    if ((used_bytes += entry.size_bytes) <= cache_bytes) continue;
    std::ranges::sort(cached, {}, [&](const Entry* other) {
      return (now - other->last_use) * std::pow(other->size_bytes / other->time_us, exponent) /
             (1 + std::bit_width(other->hit_count));
    });
    const size_t kept_count = evicted_share == 0 ? cached.size() / 2 : cached.size();
    while (cached.size() > kept_count || used_bytes > cache_bytes * (1 - evicted_share)) {
      cached.back()->is_cached = false;
      used_bytes -= cached.back()->size_bytes;
      cached.pop_back();
    }
  }
  std::printf("exponent %.0f, share %.2f: %.0f %.0f %.0f us\n", exponent, evicted_share,
              times_us[0], times_us[1], times_us[2]);
}

}  // namespace

int main(int /*argument_count*/, char** arguments) {
  const Trace trace = read_trace(arguments[1]);
  for (const double exponent : {0, 1, 2}) {
    for (const double share : {0.0, 0.5, 0.33, 0.125}) {
      simulate_policy(trace, std::stod(arguments[2]), exponent, share);
    }
  }
}
