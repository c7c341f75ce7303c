// A writer publishes cluster memberships. Readers take a snapshot and assign objects to its live
// nodes by rendezvous hashing. A snapshot must never mix two memberships.
#include <array>
#include <vector>

#include "replication/seqlock.h"
#include "tests/test_support.h"

using namespace replication;

namespace {

constexpr size_t kNodeCount = 64;

struct Membership {
  uint64_t version;
  uint64_t live_node_mask;
};

struct Placement {
  uint64_t version = 0;
  std::array<uint32_t, kNodeCount> object_counts{};
};

// A rolling restart: node `version` is down.
Membership make_membership(uint64_t version) {
  return {version, ~(uint64_t{1} << (version % kNodeCount))};
}

Placement compute_placement(const Membership& membership, const std::vector<uint64_t>& node_ids,
                            const std::vector<uint64_t>& object_ids) {
  Placement placement{membership.version};
  for (const uint64_t object_id : object_ids) {
    size_t best_node = 0;
    uint64_t best_score = 0;
    for (size_t node = 0; node < kNodeCount; ++node) {
      if (((membership.live_node_mask >> node) & 1) == 0) continue;
      const uint64_t score = hash_integer(object_id ^ node_ids[node]);
      if (score >= best_score) {
        best_score = score;
        best_node = node;
      }
    }
    ++placement.object_counts[best_node];
  }
  return placement;
}

}  // namespace

int main(int argc, char** argv) {
  size_t reader_count = 1;
  size_t read_count = 1;
  size_t update_count = 1;
  size_t object_count = 4;
  parse_options(argc, argv,
                {{"--readers", &reader_count},
                 {"--reads", &read_count},
                 {"--updates", &update_count},
                 {"--objects", &object_count}});

  const std::vector<uint64_t> node_ids = generate_keys(1, kNodeCount);
  const std::vector<uint64_t> object_ids = generate_keys(2, object_count);
  Seqlock<Membership> membership(make_membership(0));
  std::vector<Placement> placements(read_count);
  run_threads(reader_count + 1, [&](size_t thread) {
    if (thread == reader_count) {
      for (uint64_t version = 1; version <= update_count; ++version) {
        membership.write_value(make_membership(version));
      }
      return;
    }
    for (size_t read = thread; read < read_count; read += reader_count) {
      const Membership snapshot = membership.read_value();
      assert(snapshot.live_node_mask == make_membership(snapshot.version).live_node_mask);
      placements[read] = compute_placement(snapshot, node_ids, object_ids);
      assert(placements[read].object_counts[snapshot.version % kNodeCount] == 0);
    }
  });

  std::vector<const Placement*> placements_by_version(update_count + 1);
  for (const Placement& placement : placements) {
    const Placement*& expected = placements_by_version[placement.version];
    if (expected == nullptr) expected = &placement;
    assert(placement.object_counts == expected->object_counts);
  }
}
