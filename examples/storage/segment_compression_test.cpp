// Workers compress blocks with zstd and append them to one segment. The block index must cover the
// segment without gaps, and each block must decompress to its original content.
#include <zstd.h>

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "storage/rows.h"

using namespace storage;

struct BlockHandle {
  size_t offset;
  size_t compressed_size;
};

class Segment {
 public:
  void append_block(size_t id, const std::string& compressed_block) {
    const std::lock_guard lock(mutex_);
    const bool is_new =
        index_.emplace(id, BlockHandle{data_.size(), compressed_block.size()}).second;
    assert(is_new);
    data_ += compressed_block;
  }

  // The getters require that all calls of append_block have returned.
  std::string_view get_block(size_t id) const {
    const BlockHandle& handle = index_.at(id);
    return std::string_view(data_).substr(handle.offset, handle.compressed_size);
  }

  size_t get_size() const { return data_.size(); }

 private:
  std::mutex mutex_;
  std::string data_;
  std::map<size_t, BlockHandle> index_;
};

static std::string compress_block(ZSTD_CCtx* context, const std::string& block, int level) {
  std::string output(ZSTD_compressBound(block.size()), '\0');
  const size_t size =
      ZSTD_compressCCtx(context, output.data(), output.size(), block.data(), block.size(), level);
  assert(!ZSTD_isError(size));
  output.resize(size);
  return output;
}

static std::string decompress_block(std::string_view input) {
  const auto expected_size = ZSTD_getFrameContentSize(input.data(), input.size());
  assert(expected_size != ZSTD_CONTENTSIZE_ERROR && expected_size != ZSTD_CONTENTSIZE_UNKNOWN);
  std::string block(expected_size, '\0');
  const size_t size = ZSTD_decompress(block.data(), block.size(), input.data(), input.size());
  assert(size == expected_size);
  return block;
}

int main(int argc, char** argv) {
  size_t worker_count = 2;
  size_t block_count = 4;
  size_t block_row_count = 20;
  size_t value_size = 100;
  size_t level = 3;
  parse_options(argc, argv,
                {{"--workers", &worker_count},
                 {"--blocks", &block_count},
                 {"--block-rows", &block_row_count},
                 {"--value-bytes", &value_size},
                 {"--level", &level}});

  Segment segment;
  std::vector<std::string> blocks(block_count);
  std::atomic<size_t> input_byte_count = 0;
  run_threads(worker_count, [&](size_t worker) {
    const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                       ZSTD_freeCCtx);
    assert(context != nullptr);
    for (size_t id = worker; id < block_count; id += worker_count) {
      blocks[id] = encode_rows(generate_rows(id, block_row_count, value_size));
      segment.append_block(id, compress_block(context.get(), blocks[id], level));
      input_byte_count.fetch_add(blocks[id].size(), std::memory_order_relaxed);
    }
  });

  size_t compressed_size = 0;
  size_t decompressed_size = 0;
  for (size_t id = 0; id < block_count; ++id) {
    assert(decompress_block(segment.get_block(id)) == blocks[id]);
    compressed_size += segment.get_block(id).size();
    decompressed_size += blocks[id].size();
  }
  assert(compressed_size == segment.get_size());
  assert(decompressed_size == input_byte_count);
}
