// Batches pass through a chain of nodes over loopback TCP. Each node logs and applies a batch
// before it forwards it, and the tail acknowledges it to the client, which keeps a window of
// batches in flight. Each node's table must equal the client's, and so must a table recovered from
// the tail's log.
#include <deque>
#include <string>
#include <thread>
#include <vector>

#include "replicated_storage/streams.h"
#include "replicated_storage/table.h"

using namespace storage;

struct ChainNode {
  Listener listener;
  std::string log_path;
  Table table;

  // Returns when the predecessor closes its connection. The tail forwards only checksums.
  void forward_batches(const Listener& successor, bool is_tail) {
    const FileDescriptor log = open_file(log_path, O_WRONLY | O_CREAT | O_APPEND);
    const FileDescriptor output = successor.open_connection();
    const FileDescriptor input = listener.accept_connection();
    FrameReader reader(input);
    while (const auto batch = reader.read_frame()) {
      const std::string frame = encode_frame(*batch);
      log.write_all(frame);
      apply_batch(*batch, table);
      output.write_all(is_tail ? encode_frame(std::to_string(compute_checksum(*batch))) : frame);
    }
    check_system_call(fdatasync(log.get()), "fdatasync");
  }
};

class ChainClient {
 public:
  ChainClient(const Listener& head, const Listener& acknowledgements)
      : head_(head.open_connection()), tail_(acknowledgements.accept_connection()) {}

  void send_batch(const std::string& batch) {
    head_.write_all(encode_frame(batch));
    pending_checksums_.push_back(compute_checksum(batch));
  }

  // Returns when at most `max_pending_count` batches are unacknowledged.
  void wait_for_acknowledgements(size_t max_pending_count) {
    while (pending_checksums_.size() > max_pending_count) {
      const std::string checksum = reader_.read_frame().value();
      assert(std::stoul(checksum) == pending_checksums_.front());
      pending_checksums_.pop_front();
    }
  }

 private:
  const FileDescriptor head_;
  const FileDescriptor tail_;
  FrameReader reader_{tail_};
  std::deque<uint32_t> pending_checksums_;
};

int main(int argc, char** argv) {
  size_t node_count = 3;
  size_t window_size = 2;
  size_t batch_count = 3;
  size_t batch_row_count = 10;
  size_t key_count = 20;
  parse_options(argc, argv,
                {{"--nodes", &node_count},
                 {"--window", &window_size},
                 {"--batches", &batch_count},
                 {"--batch-rows", &batch_row_count},
                 {"--keys", &key_count}});

  const TemporaryDirectory directory;
  const Listener acknowledgements;
  std::vector<ChainNode> nodes(node_count);
  std::vector<std::thread> threads;
  for (size_t index = 0; index < node_count; ++index) {
    nodes[index].log_path = directory.get_path(std::to_string(index) + ".log");
    threads.emplace_back([&, index] {
      const bool is_tail = index + 1 == node_count;
      nodes[index].forward_batches(is_tail ? acknowledgements : nodes[index + 1].listener, is_tail);
    });
  }

  Table expected_table;
  {
    ChainClient client(nodes.front().listener, acknowledgements);
    for (size_t index = 0; index < batch_count; ++index) {
      const std::string batch = encode_rows(generate_updates(index, batch_row_count, key_count));
      client.wait_for_acknowledgements(window_size - 1);
      client.send_batch(batch);
      apply_batch(batch, expected_table);
    }
    client.wait_for_acknowledgements(0);
  }
  for (std::thread& thread : threads) thread.join();

  for (const ChainNode& node : nodes) assert(node.table == expected_table);
  assert(load_table(nodes.back().log_path) == expected_table);
}
