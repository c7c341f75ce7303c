// A sharded LRU cache serves a sequential scan and then concurrent point reads, in several rounds.
// Each lookup must return the right block, and the size limit and the counters must hold.
#include <list>
#include <mutex>
#include <optional>
#include <random>
#include <string>
#include <unordered_map>
#include <vector>

#include "storage/rows.h"

using namespace storage;

struct CacheStatistics {
  size_t hit_count = 0;
  size_t miss_count = 0;
  size_t block_count = 0;
};

class LruShard {
 public:
  std::optional<std::string> find_block(const std::string& key) {
    const std::lock_guard lock(mutex_);
    const auto entry = index_.find(key);
    if (entry == index_.end()) {
      ++miss_count_;
      return std::nullopt;
    }
    ++hit_count_;
    blocks_.splice(blocks_.begin(), blocks_, entry->second);
    return entry->second->value;
  }

  void insert_block(const std::string& key, const std::string& block, size_t capacity) {
    const std::lock_guard lock(mutex_);
    if (index_.contains(key)) return;
    blocks_.push_front({key, block});
    index_.emplace(key, blocks_.begin());
    if (blocks_.size() > capacity) {
      index_.erase(blocks_.back().key);
      blocks_.pop_back();
    }
  }

  void add_statistics(CacheStatistics& statistics) {
    const std::lock_guard lock(mutex_);
    assert(index_.size() == blocks_.size());
    statistics.hit_count += hit_count_;
    statistics.miss_count += miss_count_;
    statistics.block_count += blocks_.size();
  }

 private:
  std::mutex mutex_;
  std::list<Row> blocks_;  // The most recently used block is first.
  std::unordered_map<std::string, std::list<Row>::iterator> index_;
  size_t hit_count_ = 0;
  size_t miss_count_ = 0;
};

int main(int argc, char** argv) {
  size_t round_count = 2;
  size_t reader_count = 2;
  size_t read_count = 4;
  size_t block_count = 16;
  size_t block_size = 256;
  size_t shard_count = 4;
  size_t shard_capacity = 2;
  parse_options(argc, argv,
                {{"--rounds", &round_count},
                 {"--readers", &reader_count},
                 {"--reads", &read_count},
                 {"--blocks", &block_count},
                 {"--block-bytes", &block_size},
                 {"--shards", &shard_count},
                 {"--shard-blocks", &shard_capacity}});

  std::vector<uint32_t> expected_checksums;
  for (size_t id = 0; id < block_count; ++id) {
    expected_checksums.push_back(compute_checksum(generate_value(id, block_size)));
  }

  std::vector<LruShard> shards(shard_count);
  // Returns whether the block was cached.
  const auto read_block = [&](size_t id) {
    const std::string key = format_key(id);
    LruShard& shard = shards[std::hash<std::string>()(key) % shard_count];
    std::optional<std::string> block = shard.find_block(key);
    const bool is_hit = block.has_value();
    if (!is_hit) {
      block = generate_value(id, block_size);
      shard.insert_block(key, *block, shard_capacity);
    }
    assert(compute_checksum(*block) == expected_checksums[id]);
    return is_hit;
  };

  size_t lookup_count = 0;
  for (size_t round = 0; round < round_count; ++round) {
    for (size_t id = 0; id < block_count; ++id) read_block(id);
    const bool is_last_block_cached = read_block(block_count - 1);
    assert(is_last_block_cached);
    run_threads(reader_count, [&](size_t reader) {
      std::mt19937 random(round * reader_count + reader);
      std::geometric_distribution<size_t> popularity_rank(4.0 / (block_count + 4));
      for (size_t read = 0; read < read_count; ++read) {
        read_block(block_count - 1 - popularity_rank(random) % block_count);
      }
    });
    lookup_count += block_count + 1 + reader_count * read_count;

    CacheStatistics statistics;
    for (LruShard& shard : shards) shard.add_statistics(statistics);
    assert(statistics.hit_count + statistics.miss_count == lookup_count);
    assert(statistics.miss_count >= block_count);
    assert(statistics.block_count <= shard_count * shard_capacity);
  }
}
