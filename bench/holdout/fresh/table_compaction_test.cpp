// Writers fill the memtable of a log-structured store and read their own keys back, while a
// background thread flushes full memtables to table files and merges those. A reopened store must
// have each key's last value.
#include <filesystem>
#include <fstream>
#include <map>
#include <memory>
#include <sstream>

#include "support.h"

using Entries = std::map<std::string, std::string>;

void write_table(const std::filesystem::path& path, const Entries& entries) {
  std::string bytes;
  for (const auto& [key, value] : entries) {
    append_field(bytes, key);
    append_field(bytes, value);
  }
  std::string header;
  append_number(header, hash_text(bytes));
  const std::string temporary_path = path.string() + ".tmp";
  std::ofstream(temporary_path, std::ios::binary) << header << bytes;
  std::filesystem::rename(temporary_path, path);
}

// Keeps the values that `entries` has already.
void read_table(const std::filesystem::path& path, Entries& entries) {
  std::ostringstream stream;
  stream << std::ifstream(path, std::ios::binary).rdbuf();
  std::string_view bytes = stream.view();
  const uint64_t checksum = take_number(bytes);
  assert(checksum == hash_text(bytes));
  while (!bytes.empty()) {
    const std::string_view key = take_field(bytes);
    entries.emplace(key, take_field(bytes));
  }
}

class Store {
 public:
  Store(std::filesystem::path directory, size_t memtable_capacity)
      : directory_(std::move(directory)),
        memtable_capacity_(memtable_capacity),
        flusher_([this] { flush_memtables(); }) {}

  void write_batch(Entries batch) {
    std::unique_lock lock(mutex_);
    make_space(lock, memtable_capacity_);
    batch.merge(memtable_);
    memtable_ = std::move(batch);
  }

  std::string read_value(const std::string& key) {
    std::unique_lock lock(mutex_);
    if (const auto entry = memtable_.find(key); entry != memtable_.end()) return entry->second;
    std::vector<std::shared_ptr<const Entries>> sources{immutable_};
    for (const Table& table : tables_) sources.push_back(table.entries);
    lock.unlock();
    for (const auto& entries : sources) {
      if (entries && entries->contains(key)) return entries->at(key);
    }
    return "";
  }

  // Returns the paths of the tables, newest first.
  std::vector<std::filesystem::path> close_store() {
    std::unique_lock lock(mutex_);
    make_space(lock, 1);
    is_closing_ = true;
    has_changed_.notify_all();
    lock.unlock();
    flusher_.join();
    std::vector<std::filesystem::path> paths;
    for (const Table& table : tables_) paths.push_back(table.path);
    return paths;
  }

 private:
  static constexpr size_t kMaxTableCount = 4;

  struct Table {
    std::filesystem::path path;
    std::shared_ptr<const Entries> entries;
  };

  void make_space(std::unique_lock<std::mutex>& lock, size_t capacity) {
    has_changed_.wait(lock, [&] { return memtable_.size() < capacity || !immutable_; });
    if (memtable_.size() < capacity) return;
    immutable_ = std::make_shared<const Entries>(std::exchange(memtable_, {}));
    has_changed_.notify_all();
  }

  Table create_table(std::shared_ptr<const Entries> entries) {
    const std::filesystem::path path = directory_ / (std::to_string(++table_number_) + ".table");
    write_table(path, *entries);
    return {path, std::move(entries)};
  }

  void flush_memtables() {
    std::unique_lock lock(mutex_);
    while (true) {
      has_changed_.wait(lock, [&] { return immutable_ || is_closing_; });
      if (!immutable_) return;
      std::deque<Table> tables = tables_;
      const std::shared_ptr<const Entries> entries = immutable_;
      lock.unlock();
      tables.push_front(create_table(entries));
      if (tables.size() > kMaxTableCount) {
        Entries merged;
        for (const Table& table : tables) read_table(table.path, merged);
        const Table result = create_table(std::make_shared<const Entries>(std::move(merged)));
        for (const Table& table : tables) std::filesystem::remove(table.path);
        tables = {result};
      }
      lock.lock();
      tables_ = std::move(tables);
      immutable_.reset();
      has_changed_.notify_all();
    }
  }

  const std::filesystem::path directory_;
  const size_t memtable_capacity_;
  size_t table_number_ = 0;  // Only the flusher uses it.
  std::mutex mutex_;
  std::condition_variable has_changed_;
  Entries memtable_;
  std::shared_ptr<const Entries> immutable_;
  std::deque<Table> tables_;  // Newest first.
  bool is_closing_ = false;
  std::thread flusher_;
};

int main(int argc, char** argv) {
  const auto arguments = parse_arguments<3>(argc, argv, "WRITERS BATCHES BATCH_SIZE");
  const size_t batch_count = arguments[1];
  const size_t batch_size = arguments[2];
  std::string directory = "/tmp/table_compaction-XXXXXX";
  if (mkdtemp(directory.data()) == nullptr) return 1;

  Store store(directory, 8 * batch_size);
  std::vector<Entries> written(arguments[0]);
  start_threads(written.size(), [&](size_t writer) {
    std::mt19937 random(writer);
    for (size_t batch_index = 0; batch_index < batch_count; ++batch_index) {
      Entries batch;
      while (batch.size() < batch_size) {
        const size_t number = random() % (batch_count * batch_size / 2 + batch_size);
        const std::string key = "tenant/" + std::to_string(number) + "/" + std::to_string(writer);
        written[writer][key] = batch[key] = generate_document(random(), 6);
      }
      store.write_batch(std::move(batch));
      const auto& [key, value] = *written[writer].begin();
      assert(store.read_value(key) == value);
    }
  });

  Entries recovered;
  for (const std::filesystem::path& path : store.close_store()) read_table(path, recovered);
  Entries expected;
  for (Entries& entries : written) expected.merge(entries);
  assert(recovered == expected);
  std::filesystem::remove_all(directory);
}
