// A leader sends its snapshot file to new followers in chunks over loopback TCP, with a limit on
// concurrent transfers. Each first connection closes halfway, and the second resumes at the size of
// the follower's partial file. Every follower must install a snapshot with the leader's rows.
#include <sys/stat.h>

#include <algorithm>
#include <condition_variable>
#include <filesystem>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

#include "replicated_storage/streams.h"
#include "replicated_storage/table.h"

using namespace storage;

static size_t get_file_size(const FileDescriptor& file) {
  struct stat status;
  check_system_call(fstat(file.get(), &status), "fstat");
  return status.st_size;
}

class SnapshotSender {
 public:
  SnapshotSender(const std::string& path, size_t chunk_size, size_t max_transfer_count)
      : file_(open_file(path, O_RDONLY)),
        chunk_size_(chunk_size),
        free_slot_count_(max_transfer_count) {}

  size_t get_snapshot_size() const { return snapshot_size_; }

  // Disconnects once `follower` has the bytes before `end_offset`. Returns the bytes sent.
  size_t send_snapshot(const Listener& follower, size_t end_offset) {
    std::unique_lock lock(mutex_);
    has_free_slot_.wait(lock, [&] { return free_slot_count_ > 0; });
    --free_slot_count_;
    lock.unlock();
    const size_t sent_size = send_chunks(follower.open_connection(), end_offset);
    lock.lock();
    ++free_slot_count_;
    has_free_slot_.notify_one();
    return sent_size;
  }

 private:
  size_t send_chunks(const FileDescriptor& connection, size_t end_offset) const {
    FrameReader reader(connection);
    connection.write_all(encode_frame(std::to_string(snapshot_size_)));
    size_t sent_size = 0;
    while (true) {
      const size_t offset = std::stoul(reader.read_frame().value());
      if (offset >= end_offset) return sent_size;
      std::string chunk(std::min(chunk_size_, end_offset - offset), '\0');
      chunk.resize(
          check_system_call(pread(file_.get(), chunk.data(), chunk.size(), offset), "pread"));
      connection.write_all(encode_frame(chunk));
      sent_size += chunk.size();
    }
  }

  const FileDescriptor file_;
  const size_t snapshot_size_ = get_file_size(file_);
  const size_t chunk_size_;
  std::mutex mutex_;
  std::condition_variable has_free_slot_;
  size_t free_slot_count_;
};

// Appends the chunks of one connection to a partial file, and acknowledges each with the file's
// size. If that completes the file, renames it to `path` and returns true.
static bool receive_snapshot(const FileDescriptor& connection, const std::string& path) {
  const std::string partial_path = path + ".partial";
  const FileDescriptor file = open_file(partial_path, O_WRONLY | O_CREAT | O_APPEND);
  FrameReader reader(connection);
  const size_t snapshot_size = std::stoul(reader.read_frame().value());
  size_t offset = get_file_size(file);
  connection.write_all(encode_frame(std::to_string(offset)));
  while (const auto chunk = reader.read_frame()) {
    file.write_all(*chunk);
    offset += chunk->size();
    connection.write_all(encode_frame(std::to_string(offset)));
  }
  if (offset < snapshot_size) return false;
  check_system_call(fsync(file.get()), "fsync");
  std::filesystem::rename(partial_path, path);
  return true;
}

int main(int argc, char** argv) {
  size_t follower_count = 2;
  size_t max_transfer_count = 1;
  size_t block_count = 2;
  size_t block_row_count = 20;
  size_t chunk_size_kib = 1;
  parse_options(argc, argv,
                {{"--followers", &follower_count},
                 {"--max-transfers", &max_transfer_count},
                 {"--blocks", &block_count},
                 {"--block-rows", &block_row_count},
                 {"--chunk-kib", &chunk_size_kib}});

  const TemporaryDirectory directory;
  const std::string leader_path = directory.get_path("leader.snapshot");
  const FileDescriptor leader_file = open_file(leader_path, O_WRONLY | O_CREAT);
  Table expected_table;
  for (size_t index = 0; index < block_count; ++index) {
    const std::string block = encode_rows(generate_rows(index, block_row_count, kValueSize));
    leader_file.write_all(encode_frame(block));
    apply_batch(block, expected_table);
  }

  const std::vector<Listener> listeners(follower_count);
  std::vector<std::thread> followers;
  for (size_t index = 0; index < follower_count; ++index) {
    followers.emplace_back([&, index] {
      const std::string path = directory.get_path(std::to_string(index) + ".snapshot");
      while (!receive_snapshot(listeners[index].accept_connection(), path)) {
        assert(!std::filesystem::exists(path));
      }
      assert(load_table(path) == expected_table);
    });
  }
  SnapshotSender sender(leader_path, chunk_size_kib * 1024, max_transfer_count);
  run_threads(follower_count, [&](size_t index) {
    const size_t snapshot_size = sender.get_snapshot_size();
    size_t sent_size = sender.send_snapshot(listeners[index], snapshot_size / 2);
    sent_size += sender.send_snapshot(listeners[index], snapshot_size);
    assert(sent_size == snapshot_size);
  });
  for (std::thread& follower : followers) follower.join();
}
