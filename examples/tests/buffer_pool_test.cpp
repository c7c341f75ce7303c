// Each buffer of keys is shared by several storage nodes, which copy it, release it, and reply in a
// buffer from the same pool. Finally an audit finds each key on exactly its number of replicas.
#include <algorithm>
#include <deque>
#include <vector>

#include "replication/buffer_pool.h"
#include "tests/test_support.h"

using namespace replication;

namespace {

struct StorageNode {
  std::deque<BufferPool::Reference> requests;
  std::vector<uint64_t> stored_keys;
  uint64_t acknowledged_key_count = 0;

  void process_requests(BufferPool& pool) {
    for (; !requests.empty(); requests.pop_front()) {
      const ByteView data = requests.front().get_data();
      const size_t offset = stored_keys.size();
      stored_keys.resize(offset + data.size() / 8);
      std::memcpy(&stored_keys[offset], data.data(), data.size());
    }
    // If a request's buffer returned to the pool too early, this write corrupts another replica.
    const std::optional<BufferPool::Reference> reply = pool.acquire_buffer();
    assert(reply.has_value());
    const uint64_t key_count = stored_keys.size();
    std::memcpy(reply->get_data().data(), &key_count, sizeof key_count);
    acknowledged_key_count = load_word(reply->get_data(), 0);
  }
};

void audit_replicas(const std::vector<StorageNode>& nodes, size_t key_count, size_t replica_count) {
  std::vector<uint64_t> keys;
  keys.reserve(key_count * replica_count);
  for (const StorageNode& node : nodes) {
    assert(node.acknowledged_key_count == node.stored_keys.size());
    keys.insert(keys.end(), node.stored_keys.begin(), node.stored_keys.end());
  }
  assert(keys.size() == key_count * replica_count);
  std::sort(keys.begin(), keys.end());
  for (size_t index = 1; index < keys.size(); ++index) {
    assert((keys[index] != keys[index - 1]) == (index % replica_count == 0));
  }
}

}  // namespace

int main(int argc, char** argv) {
  size_t node_count = 3;
  size_t buffer_count = 3;
  size_t replica_count = 2;
  size_t keys_per_buffer = 8;
  parse_options(argc, argv,
                {{"--nodes", &node_count},
                 {"--buffers", &buffer_count},
                 {"--replicas", &replica_count},
                 {"--buffer-keys", &keys_per_buffer}});
  const size_t pool_size = buffer_count + node_count;
  assert(pool_size <= BufferPool::kMaxBufferCount);

  BufferPool pool(pool_size, keys_per_buffer * 8);
  std::vector<StorageNode> nodes(node_count);
  for (size_t id = 0; id < buffer_count; ++id) {
    const BufferPool::Reference buffer = pool.acquire_buffer().value();
    fill_payload(buffer.get_data(), id);
    for (size_t replica = 0; replica < replica_count; ++replica) {
      nodes[(id * replica_count + replica) % node_count].requests.push_back(buffer);
    }
  }

  run_threads(node_count, [&](size_t node) { nodes[node].process_requests(pool); });

  assert(pool.count_free_buffers() == pool_size);
  audit_replicas(nodes, buffer_count * keys_per_buffer, replica_count);
}
