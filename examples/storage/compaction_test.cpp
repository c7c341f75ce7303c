// Writers flush sorted tables into an LSM tree while a background thread merges them. Each writer
// must read its own latest updates and deletions, and the final table must have no tombstone.
#include <algorithm>
#include <condition_variable>
#include <iterator>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "storage/rows.h"

using namespace storage;

// A value of nullopt is a tombstone.
using Memtable = std::map<std::string, std::optional<std::string>>;
using Entry = std::pair<std::string, std::optional<std::string>>;
using Table = std::vector<Entry>;
// Ordered from the newest table to the oldest.
using Version = std::vector<std::shared_ptr<const Table>>;

static std::optional<std::string> find_value(const Version& version, const std::string& key) {
  for (const auto& table : version) {
    const auto entry = std::ranges::lower_bound(*table, key, {}, &Entry::first);
    if (entry != table->end() && entry->first == key) return entry->second;
  }
  return std::nullopt;
}

static Table merge_tables(const Version& version) {
  Table merged;
  for (const auto& table : version) {
    Table output;
    output.reserve(merged.size() + table->size());
    std::set_union(std::make_move_iterator(merged.begin()), std::make_move_iterator(merged.end()),
                   table->begin(), table->end(), std::back_inserter(output),
                   [](const Entry& left, const Entry& right) { return left.first < right.first; });
    merged = std::move(output);
  }
  std::erase_if(merged, [](const Entry& entry) { return !entry.second; });
  return merged;
}

class LsmTree {
 public:
  explicit LsmTree(size_t max_table_count)
      : max_table_count_(max_table_count), compactor_([this] { run_compactions(); }) {}

  void flush_memtable(const Memtable& memtable) {
    auto table = std::make_shared<const Table>(memtable.begin(), memtable.end());
    const std::lock_guard lock(mutex_);
    tables_.insert(tables_.begin(), std::move(table));
    if (tables_.size() > max_table_count_) has_work_.notify_one();
  }

  Version get_snapshot() {
    const std::lock_guard lock(mutex_);
    return tables_;
  }

  // Merges all tables into one and stops the background thread.
  void compact_and_close() {
    {
      const std::lock_guard lock(mutex_);
      is_closing_ = true;
    }
    has_work_.notify_one();
    compactor_.join();
  }

 private:
  void run_compactions() {
    std::unique_lock lock(mutex_);
    for (bool is_final = false; !is_final;) {
      has_work_.wait(lock, [&] { return is_closing_ || tables_.size() > max_table_count_; });
      is_final = is_closing_;
      const Version inputs = tables_;
      lock.unlock();
      auto output = std::make_shared<const Table>(merge_tables(inputs));
      lock.lock();
      tables_.resize(tables_.size() - inputs.size());
      tables_.push_back(std::move(output));
    }
  }

  const size_t max_table_count_;
  std::mutex mutex_;
  std::condition_variable has_work_;
  Version tables_;
  bool is_closing_ = false;
  std::thread compactor_;
};

int main(int argc, char** argv) {
  size_t writer_count = 2;
  size_t flush_count = 2;
  size_t table_row_count = 10;
  size_t max_table_count = 3;
  size_t value_size = 100;
  parse_options(argc, argv,
                {{"--writers", &writer_count},
                 {"--flushes", &flush_count},
                 {"--table-rows", &table_row_count},
                 {"--max-tables", &max_table_count},
                 {"--value-bytes", &value_size}});

  LsmTree tree(max_table_count);
  std::vector<Memtable> expected_by_writer(writer_count);
  run_threads(writer_count, [&](size_t writer) {
    Memtable& expected = expected_by_writer[writer];
    for (size_t flush = 0; flush < flush_count; ++flush) {
      // Half of the keys overwrite or delete those of the previous flush.
      Memtable memtable;
      for (size_t index = 0; index < table_row_count; ++index) {
        const uint64_t id = generate_key(writer, flush * table_row_count / 2 + index);
        auto& value = memtable[format_key(id)];
        if ((id + flush) % 5 != 0) value = generate_value(id + flush, value_size);
      }
      tree.flush_memtable(memtable);
      memtable.merge(expected);
      expected = std::move(memtable);
    }
    const Version snapshot = tree.get_snapshot();
    for (const auto& [key, value] : expected) assert(find_value(snapshot, key) == value);
  });

  tree.compact_and_close();
  const Version snapshot = tree.get_snapshot();
  size_t live_row_count = 0;
  for (const Memtable& expected : expected_by_writer) {
    for (const auto& [key, value] : expected) {
      assert(find_value(snapshot, key) == value);
      live_row_count += value.has_value();
    }
  }
  assert(snapshot.size() == 1 && snapshot.front()->size() == live_row_count);
}
