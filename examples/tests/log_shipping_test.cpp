// In each session a sender encodes lists of dirty block numbers and streams them to a receiver,
// which updates its extent index. The stream must continue across sessions with no gap.
#include <map>
#include <vector>

#include "replication/delta_codec.h"
#include "replication/spsc_ring.h"
#include "tests/test_support.h"

using namespace replication;

namespace {

constexpr uint64_t kBlocksPerExtent = 4096;

struct Segment {
  size_t sequence_number = 0;
  uint32_t stream_checksum = 0;  // Of the block numbers of this segment and all earlier ones.
  Bytes encoded_blocks;
};

struct Sender {
  size_t sent_count = 0;
  uint32_t stream_checksum = 0;

  Segment make_segment(size_t block_count) {
    std::vector<uint64_t> blocks(block_count);
    uint64_t block = 0;
    for (size_t index = 0; index < block_count; ++index) {
      block += 1 + generate_key(sent_count, index) % 256;
      blocks[index] = block;
    }
    stream_checksum = compute_crc32c(view_as_bytes(blocks), stream_checksum);
    return {sent_count++, stream_checksum, encode_deltas(blocks)};
  }
};

struct Receiver {
  size_t received_count = 0;
  uint32_t stream_checksum = 0;
  std::map<uint64_t, size_t> write_counts_by_extent;

  void apply_segment(const Segment& segment) {
    assert(segment.sequence_number == received_count);
    const std::vector<uint64_t> blocks = decode_deltas(segment.encoded_blocks);
    stream_checksum = compute_crc32c(view_as_bytes(blocks), stream_checksum);
    assert(stream_checksum == segment.stream_checksum);
    for (const uint64_t block : blocks) ++write_counts_by_extent[block / kBlocksPerExtent];
    ++received_count;
  }
};

}  // namespace

int main(int argc, char** argv) {
  size_t session_count = 1;
  size_t segment_count = 2;
  size_t blocks_per_segment = 16;
  size_t window_size = 64;
  parse_options(argc, argv,
                {{"--sessions", &session_count},
                 {"--segments", &segment_count},
                 {"--segment-blocks", &blocks_per_segment},
                 {"--window", &window_size}});

  Sender sender;
  Receiver receiver;
  for (size_t session = 1; session <= session_count; ++session) {
    const size_t end_sequence_number = segment_count * session / session_count;
    SpscRing<Segment> ring(window_size);
    std::thread sender_thread([&] {
      while (sender.sent_count < end_sequence_number) {
        Segment segment = sender.make_segment(blocks_per_segment);
        while (!ring.try_push(segment)) std::this_thread::yield();
      }
    });
    std::thread receiver_thread([&] {
      while (receiver.received_count < end_sequence_number) {
        if (const std::optional<Segment> segment = ring.try_pop()) {
          receiver.apply_segment(*segment);
        } else {
          std::this_thread::yield();
        }
      }
    });
    sender_thread.join();
    receiver_thread.join();
    assert(receiver.stream_checksum == sender.stream_checksum);
  }

  size_t write_count = 0;
  for (const auto& [extent, count] : receiver.write_counts_by_extent) write_count += count;
  assert(write_count == segment_count * blocks_per_segment);
}
