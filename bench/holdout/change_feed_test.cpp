// A primary publishes batches of changes to a binary tree of subscribers over socket pairs. Each
// subscriber forwards a batch, applies it, and acknowledges it after its children have. Every
// subscriber must receive the batches in order and end with the primary's table.
// Usage: change_feed_test SUBSCRIBERS BATCHES CHANGES_PER_BATCH KEYS
#include <sys/socket.h>
#include <unistd.h>

#include <cassert>
#include <cstdint>
#include <random>
#include <string>
#include <string_view>
#include <thread>
#include <unordered_map>
#include <vector>

namespace {

using Table = std::unordered_map<std::string, std::string>;

struct BatchHeader {
  uint64_t sequence_number;
  uint64_t payload_bytes;
};

void send_bytes(int descriptor, const void* data, size_t size) {
  for (size_t offset = 0; offset < size;) {
    const ssize_t count = write(descriptor, static_cast<const char*>(data) + offset, size - offset);
    assert(count > 0);
    offset += count;
  }
}

// Returns false if the peer closed the connection before the first byte.
bool receive_bytes(int descriptor, void* data, size_t size) {
  for (size_t offset = 0; offset < size;) {
    const ssize_t count = read(descriptor, static_cast<char*>(data) + offset, size - offset);
    if (count == 0 && offset == 0) return false;
    assert(count > 0);
    offset += count;
  }
  return true;
}

// Returns one line per change, "key=value" or "key" for a deletion, and updates expected.
std::string generate_changes(int seed, int change_count, int key_count, Table& expected) {
  std::mt19937 random(seed);
  std::string payload;
  for (int change = 0; change < change_count; ++change) {
    const std::string key = "bucket/objects/" + std::to_string(random() % key_count);
    if (random() % 8 == 0) {
      expected.erase(key);
      payload += key + '\n';
    } else {
      const std::string value = "etag:" + std::to_string(random());
      expected[key] = value;
      payload += key + '=' + value + '\n';
    }
  }
  return payload;
}

void apply_changes(std::string_view payload, Table& table) {
  while (!payload.empty()) {
    const size_t line_size = payload.find('\n');
    assert(line_size != std::string_view::npos);
    const std::string_view line = payload.substr(0, line_size);
    const size_t separator = line.find('=');
    const std::string key(line.substr(0, separator));
    if (separator == std::string_view::npos) {
      table.erase(key);
    } else {
      table[key] = line.substr(separator + 1);
    }
    payload.remove_prefix(line_size + 1);
  }
}

struct Node {
  // Returns when this node and all of its descendants have applied payload.
  void replicate_batch(const std::string& payload) {
    const BatchHeader header{++sequence_number, payload.size()};
    for (const int child : child_sockets) {
      send_bytes(child, &header, sizeof header);
      send_bytes(child, payload.data(), payload.size());
    }
    apply_changes(payload, table);
    for (const int child : child_sockets) {
      uint64_t acknowledged = 0;
      const bool received = receive_bytes(child, &acknowledged, sizeof acknowledged);
      assert(received && acknowledged == sequence_number);
    }
  }

  void consume_feed() {
    BatchHeader header{};
    while (receive_bytes(parent_socket, &header, sizeof header)) {
      assert(header.sequence_number == sequence_number + 1);
      std::string payload(header.payload_bytes, '\0');
      const bool received = receive_bytes(parent_socket, payload.data(), payload.size());
      assert(received);
      replicate_batch(payload);
      send_bytes(parent_socket, &sequence_number, sizeof sequence_number);
    }
    close(parent_socket);
    close_feed();
  }

  void close_feed() const {
    for (const int child : child_sockets) close(child);
  }

  int parent_socket = -1;
  std::vector<int> child_sockets;
  uint64_t sequence_number = 0;
  Table table;
};

}  // namespace

int main(int argc, char** argv) {
  assert(argc == 5);
  const int subscriber_count = std::stoi(argv[1]);
  const int batch_count = std::stoi(argv[2]);
  const int changes_per_batch = std::stoi(argv[3]);
  const int key_count = std::stoi(argv[4]);

  std::vector<Node> nodes(1 + subscriber_count);
  for (int index = 1; index <= subscriber_count; ++index) {
    int sockets[2];
    const int result = socketpair(AF_UNIX, SOCK_STREAM, 0, sockets);
    assert(result == 0);
    nodes[(index - 1) / 2].child_sockets.push_back(sockets[0]);
    nodes[index].parent_socket = sockets[1];
  }
  std::vector<std::thread> subscribers;
  for (int index = 1; index <= subscriber_count; ++index) {
    subscribers.emplace_back(&Node::consume_feed, &nodes[index]);
  }

  Node& primary = nodes[0];
  Table expected;
  for (int batch = 0; batch < batch_count; ++batch) {
    primary.replicate_batch(generate_changes(batch, changes_per_batch, key_count, expected));
  }
  primary.close_feed();
  for (std::thread& subscriber : subscribers) subscriber.join();
  for (const Node& node : nodes) {
    assert(node.sequence_number == static_cast<uint64_t>(batch_count));
    assert(node.table == expected);
  }
}
