// Writers insert batches into an ordered index under a reader-writer lock while readers scan it in
// pages. A scan must be sorted and must contain exactly the batches committed before it began.
#include <map>
#include <mutex>
#include <shared_mutex>
#include <string>
#include <vector>

#include "storage/rows.h"

using namespace storage;

class OrderedIndex {
 public:
  void insert_batch(std::vector<Row> rows) {
    const std::unique_lock lock(mutex_);
    ++sequence_;
    for (Row& row : rows) {
      const bool is_new =
          entries_.emplace(std::move(row.key), Entry{sequence_, std::move(row.value)}).second;
      assert(is_new);
    }
  }

  size_t get_sequence() const {
    const std::shared_lock lock(mutex_);
    return sequence_;
  }

  // Returns up to `max_row_count` rows after `last_key` that were committed up to `sequence`.
  std::vector<Row> scan_page(size_t sequence, const std::string& last_key,
                             size_t max_row_count) const {
    std::vector<Row> rows;
    const std::shared_lock lock(mutex_);
    for (auto entry = entries_.upper_bound(last_key);
         entry != entries_.end() && rows.size() < max_row_count; ++entry) {
      if (entry->second.sequence <= sequence) rows.push_back({entry->first, entry->second.value});
    }
    return rows;
  }

 private:
  struct Entry {
    size_t sequence;
    std::string value;
  };

  mutable std::shared_mutex mutex_;
  std::map<std::string, Entry> entries_;
  size_t sequence_ = 0;
};

int main(int argc, char** argv) {
  size_t writer_count = 2;
  size_t reader_count = 1;
  size_t batch_count = 4;
  size_t batch_row_count = 10;
  size_t page_row_count = 25;
  size_t value_size = 64;
  parse_options(argc, argv,
                {{"--writers", &writer_count},
                 {"--readers", &reader_count},
                 {"--batches", &batch_count},
                 {"--batch-rows", &batch_row_count},
                 {"--page-rows", &page_row_count},
                 {"--value-bytes", &value_size}});

  OrderedIndex index;
  // Returns the sum of the checksums of the scanned values.
  const auto scan_index = [&] {
    const size_t sequence = index.get_sequence();
    std::string last_key;
    size_t row_count = 0;
    uint64_t checksum_sum = 0;
    for (bool has_next_page = true; has_next_page;) {
      const std::vector<Row> page = index.scan_page(sequence, last_key, page_row_count);
      for (const Row& row : page) {
        assert(last_key < row.key && row.value.size() == value_size);
        last_key = row.key;
        checksum_sum += compute_checksum(row.value);
      }
      row_count += page.size();
      has_next_page = page.size() == page_row_count;
    }
    assert(row_count == sequence * batch_row_count);
    return checksum_sum;
  };

  std::vector<uint64_t> checksum_sums(writer_count);
  run_threads(writer_count + reader_count, [&](size_t thread) {
    if (thread >= writer_count) {
      scan_index();
      return;
    }
    for (size_t batch = thread; batch < batch_count; batch += writer_count) {
      std::vector<Row> rows = generate_rows(batch, batch_row_count, value_size);
      for (const Row& row : rows) checksum_sums[thread] += compute_checksum(row.value);
      index.insert_batch(std::move(rows));
    }
  });

  uint64_t expected_sum = 0;
  for (const uint64_t sum : checksum_sums) expected_sum += sum;
  assert(index.get_sequence() == batch_count);
  assert(scan_index() == expected_sum);
}
