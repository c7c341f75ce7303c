// After a volume is formatted, a writer keeps replacing a cache of its hot blocks while readers
// verify the cached blocks. A cache must stay allocated while a reader protects it.
#include <sys/mman.h>

#include <array>
#include <memory>
#include <vector>

#include "replication/hazard_pointer.h"
#include "tests/test_support.h"

using namespace replication;

namespace {

constexpr size_t kBlockBytes = 4096;
constexpr size_t kRecordBytes = 1024;
constexpr size_t kCachedBlockCount = 4;

// One record, padded for direct I/O.
struct alignas(kBlockBytes) Block {
  std::array<uint8_t, kRecordBytes> data;
};

struct Volume {
  std::unique_ptr<Block[]> blocks;
  std::vector<uint32_t> checksums;
};

struct CachedBlock {
  size_t number = 0;
  Bytes data;
};

struct BlockCache {
  size_t generation = 0;
  std::vector<CachedBlock> blocks;
};

Volume format_volume(size_t block_count) {
  Volume volume{std::make_unique_for_overwrite<Block[]>(block_count)};
  madvise(volume.blocks.get(), block_count * kBlockBytes, MADV_HUGEPAGE);
  for (size_t number = 0; number < block_count; ++number) {
    fill_payload(volume.blocks[number].data, number);
    volume.checksums.push_back(compute_crc32c(volume.blocks[number].data));
  }
  return volume;
}

std::unique_ptr<BlockCache> load_cache(const Volume& volume, size_t generation) {
  auto cache = std::make_unique<BlockCache>();
  cache->generation = generation;
  const size_t block_count = volume.checksums.size();
  for (size_t index = 0; index < std::min(kCachedBlockCount, block_count); ++index) {
    const size_t number = generate_key(generation, index) % block_count;
    const auto& data = volume.blocks[number].data;
    cache->blocks.push_back({number, Bytes(data.begin(), data.end())});
  }
  return cache;
}

}  // namespace

int main(int argc, char** argv) {
  size_t round_count = 1;
  size_t reader_count = 1;
  size_t update_count = 2;
  size_t read_count = 1;
  size_t block_count = 1;
  parse_options(argc, argv,
                {{"--rounds", &round_count},
                 {"--readers", &reader_count},
                 {"--updates", &update_count},
                 {"--reads", &read_count},
                 {"--blocks", &block_count}});

  const Volume volume = format_volume(block_count);
  size_t generation = 0;
  HazardProtectedPointer<BlockCache> current_cache(load_cache(volume, generation), reader_count);

  const auto update_cache = [&](size_t round) {
    for (size_t update = round; update < update_count; update += round_count) {
      current_cache.replace_value(load_cache(volume, ++generation));
      assert(current_cache.get_retired_count() <= reader_count);
    }
  };
  const auto read_cache = [&](size_t round, size_t reader) {
    size_t last_generation = 0;
    for (size_t read = round; read < read_count; read += round_count) {
      const BlockCache& cache = current_cache.protect_value(reader);
      assert(cache.generation >= last_generation);
      last_generation = cache.generation;
      for (const CachedBlock& block : cache.blocks) {
        assert(compute_crc32c(block.data) == volume.checksums[block.number]);
      }
      current_cache.release_value(reader);
    }
  };

  for (size_t round = 0; round < round_count; ++round) {
    run_threads(reader_count + 1, [&](size_t thread) {
      if (thread < reader_count) {
        read_cache(round, thread);
      } else {
        update_cache(round);
      }
    });
  }
  assert(current_cache.protect_value(0).generation == update_count);
}
