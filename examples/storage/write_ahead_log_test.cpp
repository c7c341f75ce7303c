// Concurrent writers commit batches to a write-ahead log in a temporary directory. After a torn
// final write, recovery must return every committed batch in commit order and truncate the rest.
#include <fcntl.h>
#include <unistd.h>

#include <cstdlib>
#include <filesystem>
#include <functional>
#include <mutex>
#include <string>
#include <vector>

#include "storage/frames.h"
#include "storage/rows.h"

using namespace storage;

class WriteAheadLog {
 public:
  explicit WriteAheadLog(const std::filesystem::path& path)
      : file_(open(path.c_str(), O_RDWR | O_CREAT | O_APPEND | O_CLOEXEC, 0644), "open") {}

  // Returns the sequence number of `rows` once they are durable.
  size_t commit_batch(const std::vector<Row>& rows) {
    const std::string frame = encode_frame(encode_rows(rows));
    std::unique_lock lock(mutex_);
    file_.write_all(frame);
    const size_t sequence = next_sequence_++;
    lock.unlock();
    check_system_call(fdatasync(file_.get()), "fdatasync");
    return sequence;
  }

  // Calls `apply_batch` for each intact batch, truncates the log after the last one and returns
  // their count.
  size_t recover_batches(const std::function<void(size_t, std::vector<Row>)>& apply_batch) {
    std::string buffer;
    while (file_.read_into(buffer)) {
      while (const auto payload = consume_frame(buffer)) {
        apply_batch(next_sequence_++, decode_rows(*payload));
      }
    }
    const off_t file_size = check_system_call(lseek(file_.get(), 0, SEEK_END), "lseek");
    check_system_call(ftruncate(file_.get(), file_size - buffer.size()), "ftruncate");
    check_system_call(fsync(file_.get()), "fsync");
    return next_sequence_;
  }

 private:
  FileDescriptor file_;
  std::mutex mutex_;
  size_t next_sequence_ = 0;
};

static void append_torn_frame(const std::filesystem::path& path, const std::vector<Row>& rows) {
  const std::string frame = encode_frame(encode_rows(rows));
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_APPEND), "open");
  file.write_all(std::string_view(frame).substr(0, frame.size() / 2));
}

int main(int argc, char** argv) {
  size_t writer_count = 2;
  size_t batch_count = 4;
  size_t batch_row_count = 10;
  size_t value_size = 100;
  parse_options(argc, argv,
                {{"--writers", &writer_count},
                 {"--batches", &batch_count},
                 {"--batch-rows", &batch_row_count},
                 {"--value-bytes", &value_size}});

  std::string directory = std::filesystem::temp_directory_path() / "write_ahead_log.XXXXXX";
  check_system_call(mkdtemp(directory.data()) == nullptr ? -1 : 0, "mkdtemp");
  const auto path = std::filesystem::path(directory) / "000001.log";

  std::vector<std::vector<Row>> committed_batches(batch_count);
  {
    WriteAheadLog log(path);
    run_threads(writer_count, [&](size_t writer) {
      for (size_t batch = writer; batch < batch_count; batch += writer_count) {
        std::vector<Row> rows = generate_rows(batch, batch_row_count, value_size);
        const size_t sequence = log.commit_batch(rows);
        assert(committed_batches.at(sequence).empty());
        committed_batches[sequence] = std::move(rows);
      }
    });
  }
  const auto committed_size = std::filesystem::file_size(path);
  const std::vector<Row> torn_rows = generate_rows(batch_count, batch_row_count, value_size);
  append_torn_frame(path, torn_rows);

  {
    WriteAheadLog log(path);
    const size_t recovered_count = log.recover_batches([&](size_t sequence, std::vector<Row> rows) {
      assert(rows == committed_batches.at(sequence));
    });
    assert(recovered_count == batch_count);
    assert(std::filesystem::file_size(path) == committed_size);
    const size_t retry_sequence = log.commit_batch(torn_rows);
    assert(retry_sequence == batch_count);
  }
  std::filesystem::remove_all(directory);
}
