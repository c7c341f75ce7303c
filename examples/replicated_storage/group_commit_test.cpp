// A primary groups the transactions that arrive within its commit delay. It syncs each group to its
// log and streams it to synchronous standbys before any of the group's commits returns. Every log
// must have each transaction at the sequence number that its writer received.
#include <chrono>
#include <condition_variable>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "replicated_storage/streams.h"
#include "replicated_storage/table.h"

using namespace storage;

constexpr std::chrono::milliseconds kCommitDelay(2);

class Primary {
 public:
  Primary(const std::string& log_path, const std::vector<Listener>& standbys, size_t group_size)
      : log_(open_file(log_path, O_WRONLY | O_CREAT | O_APPEND)), group_size_(group_size) {
    for (const Listener& standby : standbys) standbys_.push_back(standby.open_connection());
    flusher_ = std::thread([this] { flush_groups(); });
  }

  ~Primary() {
    {
      const std::lock_guard lock(mutex_);
      is_stopping_ = true;
    }
    has_transactions_.notify_one();
    flusher_.join();
  }

  // Returns the sequence number of `batch`, once the primary and all standbys have synced it.
  size_t commit_transaction(std::string batch) {
    std::unique_lock lock(mutex_);
    const size_t sequence = next_sequence_++;
    pending_batches_.push_back(std::move(batch));
    has_transactions_.notify_one();
    has_committed_.wait(lock, [&] { return committed_count_ > sequence; });
    return sequence;
  }

 private:
  void flush_groups() {
    std::unique_lock lock(mutex_);
    while (true) {
      has_transactions_.wait(lock, [&] { return is_stopping_ || !pending_batches_.empty(); });
      if (pending_batches_.empty()) return;
      has_transactions_.wait_for(lock, kCommitDelay,
                                 [&] { return pending_batches_.size() >= group_size_; });
      const std::vector<std::string> batches = std::exchange(pending_batches_, {});
      const size_t end_sequence = next_sequence_;
      lock.unlock();
      replicate_group(batches, end_sequence);
      lock.lock();
      committed_count_ = end_sequence;
      has_committed_.notify_all();
    }
  }

  void replicate_group(const std::vector<std::string>& batches, size_t end_sequence) {
    std::string group;
    for (const std::string& batch : batches) append_string(group, batch);
    const std::string frame = encode_frame(group);
    log_.write_all(frame);
    check_system_call(fdatasync(log_.get()), "fdatasync");
    for (const FileDescriptor& standby : standbys_) standby.write_all(frame);
    for (const FileDescriptor& standby : standbys_) {
      const std::string synced_count = FrameReader(standby).read_frame().value();
      assert(std::stoul(synced_count) == end_sequence);
    }
  }

  const FileDescriptor log_;
  const size_t group_size_;
  std::vector<FileDescriptor> standbys_;
  std::mutex mutex_;
  std::condition_variable has_transactions_;
  std::condition_variable has_committed_;
  std::vector<std::string> pending_batches_;
  size_t next_sequence_ = 0;
  size_t committed_count_ = 0;
  bool is_stopping_ = false;
  std::thread flusher_;
};

static std::vector<std::string> decode_group(std::string_view group) {
  std::vector<std::string> batches;
  while (!group.empty()) batches.push_back(consume_string(group));
  return batches;
}

// Returns the standby's table when the primary closes its connection.
static Table run_standby(const Listener& listener, const std::string& log_path) {
  const FileDescriptor log = open_file(log_path, O_WRONLY | O_CREAT | O_APPEND);
  const FileDescriptor primary = listener.accept_connection();
  FrameReader reader(primary);
  Table table;
  size_t synced_count = 0;
  while (const auto group = reader.read_frame()) {
    log.write_all(encode_frame(*group));
    check_system_call(fdatasync(log.get()), "fdatasync");
    const std::vector<std::string> batches = decode_group(*group);
    synced_count += batches.size();
    primary.write_all(encode_frame(std::to_string(synced_count)));
    for (const std::string& batch : batches) apply_batch(batch, table);
  }
  return table;
}

static std::vector<std::string> read_log(const std::string& path) {
  const FileDescriptor log = open_file(path, O_RDONLY);
  FrameReader reader(log);
  std::string groups;
  while (const auto group = reader.read_frame()) groups += *group;
  return decode_group(groups);
}

int main(int argc, char** argv) {
  size_t writer_count = 2;
  size_t standby_count = 1;
  size_t group_size = 2;
  size_t transaction_count = 3;
  size_t transaction_row_count = 10;
  size_t key_count = 20;
  parse_options(argc, argv,
                {{"--writers", &writer_count},
                 {"--standbys", &standby_count},
                 {"--group-size", &group_size},
                 {"--transactions", &transaction_count},
                 {"--transaction-rows", &transaction_row_count},
                 {"--keys", &key_count}});

  const TemporaryDirectory directory;
  const std::vector<Listener> listeners(standby_count);
  std::vector<std::string> log_paths = {directory.get_path("primary.log")};
  std::vector<Table> tables(standby_count);
  std::vector<std::thread> standbys;
  for (size_t index = 0; index < standby_count; ++index) {
    log_paths.push_back(directory.get_path(std::to_string(index) + ".log"));
    standbys.emplace_back([&, index, path = log_paths.back()] {
      tables[index] = run_standby(listeners[index], path);
    });
  }

  std::vector<std::string> expected_log(transaction_count);
  {
    Primary primary(log_paths.front(), listeners, group_size);
    run_threads(writer_count, [&](size_t writer) {
      for (size_t index = writer; index < transaction_count; index += writer_count) {
        const std::string batch =
            encode_rows(generate_updates(index, transaction_row_count, key_count));
        expected_log.at(primary.commit_transaction(batch)) = batch;
      }
    });
    for (const std::string& path : log_paths) assert(read_log(path) == expected_log);
  }
  for (std::thread& standby : standbys) standby.join();

  Table expected_table;
  for (const std::string& batch : expected_log) apply_batch(batch, expected_table);
  for (const Table& table : tables) assert(table == expected_table);
}
