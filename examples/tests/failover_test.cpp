// Leaders take over one after another, and each writes one segment to all replicas. The last
// takeover races with its predecessor's write. If that write reached only some replicas, repair
// threads copy it to the others. Finally a scrub compares the replicas' contents.
//
// Only schedules with a partial write create the repair threads, so the schedule tree is skewed.
#include <algorithm>
#include <atomic>
#include <vector>

#include "replication/fenced_replica.h"
#include "tests/test_support.h"

using namespace replication;

namespace {

using Segment = std::vector<uint64_t>;

struct Replica {
  FencedReplica state;
  std::vector<Segment> segments;  // Valid below state.get_length().
};

void fence_replicas(std::vector<Replica>& replicas, uint32_t term) {
  for (Replica& replica : replicas) replica.state.fence_earlier_terms(term);
}

// Stops at the first replica that rejects `term`.
void write_segment(std::vector<Replica>& replicas, uint32_t term, const Segment& segment) {
  for (Replica& replica : replicas) {
    replica.segments[term - 1] = segment;
    if (!replica.state.try_set_length(term, term)) return;
  }
}

void copy_segment(const Segment& source, Segment& target, size_t thread_count, size_t part_count) {
  target.assign(source.size(), 0);
  std::atomic<size_t> next_part{0};
  run_threads(thread_count, [&](size_t /*thread*/) {
    for (size_t part = next_part++; part < part_count; part = next_part++) {
      const size_t begin = source.size() * part / part_count;
      const size_t end = source.size() * (part + 1) / part_count;
      std::copy_n(source.data() + begin, end - begin, target.data() + begin);
    }
  });
}

// Returns the checksum of the replica's keys in sorted order.
uint32_t scrub_replica(const Replica& replica) {
  std::vector<uint64_t> keys;
  for (const Segment& segment : std::span(replica.segments).first(replica.state.get_length())) {
    keys.insert(keys.end(), segment.begin(), segment.end());
  }
  std::sort(keys.begin(), keys.end());
  assert(std::adjacent_find(keys.begin(), keys.end()) == keys.end());
  return compute_crc32c(view_as_bytes(keys));
}

}  // namespace

int main(int argc, char** argv) {
  size_t replica_count = 3;
  size_t segment_count = 1;
  size_t repair_thread_count = 2;
  size_t part_count = 2;
  size_t keys_per_segment = 8;
  parse_options(argc, argv,
                {{"--replicas", &replica_count},
                 {"--segments", &segment_count},
                 {"--repair-threads", &repair_thread_count},
                 {"--repair-parts", &part_count},
                 {"--segment-keys", &keys_per_segment}});

  std::vector<Replica> replicas(replica_count);
  for (Replica& replica : replicas) replica.segments.resize(segment_count);

  const auto final_term = static_cast<uint32_t>(segment_count + 1);
  for (uint32_t term = 1; term < final_term; ++term) {
    std::thread leader([&] {
      fence_replicas(replicas, term);
      write_segment(replicas, term, generate_keys(term, keys_per_segment));
    });
    if (term + 1 == final_term) std::thread([&] { fence_replicas(replicas, final_term); }).join();
    leader.join();
  }

  // Writes reach the replicas in order, so the first replica is the longest.
  const Replica& source = replicas.front();
  const uint32_t length = source.state.get_length();
  for (Replica& replica : replicas) {
    if (replica.state.get_length() == length) continue;
    copy_segment(source.segments.back(), replica.segments.back(), repair_thread_count, part_count);
    const bool is_extended = replica.state.try_set_length(final_term, length);
    assert(is_extended);
  }

  const uint32_t expected_checksum = scrub_replica(source);
  for (size_t index = 1; index < replica_count; ++index) {
    assert(scrub_replica(replicas[index]) == expected_checksum);
  }
}
