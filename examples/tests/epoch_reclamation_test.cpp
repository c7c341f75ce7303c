// After a table is sorted, readers look up keys through a sparse index that a writer keeps
// rebuilding. An index must stay allocated while it has readers, and be reclaimed afterwards.
#include <algorithm>
#include <atomic>
#include <memory>
#include <vector>

#include "replication/epoch_reclamation.h"
#include "tests/test_support.h"

using namespace replication;

namespace {

constexpr uint64_t kTableSeed = 1;
constexpr size_t kPageCount = 256;
constexpr size_t kKeysPerRead = 16;

class SparseIndex {
 public:
  SparseIndex(const std::vector<uint64_t>& table, size_t generation)
      : table_(table), keys_per_page_(table.size() / kPageCount + 8 + generation) {
    for (size_t index = 0; index < table.size(); index += keys_per_page_) {
      first_keys_.push_back(table[index]);
    }
  }

  size_t count_present_keys(const std::vector<uint64_t>& keys) {
    lookup_count_.fetch_add(keys.size(), std::memory_order_relaxed);
    return std::count_if(keys.begin(), keys.end(), [&](uint64_t key) { return contains_key(key); });
  }

 private:
  bool contains_key(uint64_t key) const {
    const auto next_page = std::upper_bound(first_keys_.begin(), first_keys_.end(), key);
    if (next_page == first_keys_.begin()) return false;
    const size_t offset = (next_page - first_keys_.begin() - 1) * keys_per_page_;
    const auto page = table_.subspan(offset, std::min(keys_per_page_, table_.size() - offset));
    return std::binary_search(page.begin(), page.end(), key);
  }

  std::span<const uint64_t> table_;
  size_t keys_per_page_;
  std::vector<uint64_t> first_keys_;
  std::atomic<uint64_t> lookup_count_{0};
};

}  // namespace

int main(int argc, char** argv) {
  size_t reader_count = 6;
  size_t read_count = 6;
  size_t rebuild_count = 1;
  size_t key_count = 32;
  parse_options(argc, argv,
                {{"--readers", &reader_count},
                 {"--reads", &read_count},
                 {"--rebuilds", &rebuild_count},
                 {"--keys", &key_count}});

  std::vector<uint64_t> table = generate_keys(kTableSeed, key_count);
  std::sort(table.begin(), table.end());

  EpochDomain<SparseIndex> domain;
  std::atomic<SparseIndex*> current_index{new SparseIndex(table, 0)};
  run_threads(reader_count + 1, [&](size_t thread) {
    if (thread == reader_count) {
      for (size_t generation = 1; generation <= rebuild_count; ++generation) {
        domain.retire_value(current_index.exchange(new SparseIndex(table, generation)));
        domain.reclaim_values();
      }
      return;
    }
    for (size_t read = thread; read < read_count; read += reader_count) {
      std::vector<uint64_t> keys = {generate_key(kTableSeed + 1, read)};  // Not in the table.
      for (size_t index = 0; index < kKeysPerRead; ++index) {
        keys.push_back(generate_key(kTableSeed, (read * kKeysPerRead + index) % key_count));
      }
      const EpochDomain<SparseIndex>::ReadGuard guard(domain);
      const size_t present_count = current_index.load()->count_present_keys(keys);
      assert(present_count == kKeysPerRead);
    }
  });

  domain.retire_value(current_index.exchange(nullptr));
  const size_t remaining_count = domain.reclaim_values();
  assert(remaining_count == 0);
}
