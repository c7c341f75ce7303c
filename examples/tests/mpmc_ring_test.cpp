// Producers pass write batches through a ring to consumers, which sort them into runs. Each batch
// must arrive intact and exactly once.
#include <algorithm>
#include <vector>

#include "replication/mpmc_ring.h"
#include "tests/test_support.h"

using namespace replication;

namespace {

struct WriteBatch {
  size_t id = 0;
  uint32_t checksum = 0;
  std::vector<uint64_t> keys;
};

WriteBatch make_batch(size_t id, size_t key_count) {
  WriteBatch batch{id, 0, generate_keys(id, key_count)};
  batch.checksum = compute_crc32c(view_as_bytes(batch.keys));
  return batch;
}

}  // namespace

int main(int argc, char** argv) {
  size_t producer_count = 2;
  size_t consumer_count = 2;
  size_t batch_count = 4;
  size_t keys_per_batch = 16;
  parse_options(argc, argv,
                {{"--producers", &producer_count},
                 {"--consumers", &consumer_count},
                 {"--batches", &batch_count},
                 {"--batch-keys", &keys_per_batch}});

  MpmcRing<WriteBatch> ring(batch_count + 1);
  std::vector<std::vector<uint64_t>> sorted_runs(batch_count);
  const auto try_consume_batch = [&] {
    std::optional<WriteBatch> batch = ring.try_pop();
    if (!batch) return false;
    assert(compute_crc32c(view_as_bytes(batch->keys)) == batch->checksum);
    assert(sorted_runs[batch->id].empty());
    std::sort(batch->keys.begin(), batch->keys.end());
    sorted_runs[batch->id] = std::move(batch->keys);
    return true;
  };

  run_threads(producer_count + consumer_count, [&](size_t thread) {
    if (thread < producer_count) {
      for (size_t id = thread; id < batch_count; id += producer_count) {
        const bool is_pushed = ring.try_push(make_batch(id, keys_per_batch));
        assert(is_pushed);
      }
    } else {
      for (size_t poll = thread - producer_count; poll < batch_count; poll += consumer_count) {
        try_consume_batch();
      }
    }
  });

  while (try_consume_batch()) {
  }
  for (const auto& run : sorted_runs) assert(run.size() == keys_per_batch);
}
