// A pool of up to 64 reference-counted buffers of one size.
#pragma once

#include <atomic>
#include <bit>
#include <cstdint>
#include <optional>
#include <utility>
#include <vector>

#include "replication/bytes.h"

namespace replication {

class BufferPool {
 public:
  static constexpr size_t kMaxBufferCount = 64;

  // The buffer returns to the pool when its last Reference is destroyed.
  class Reference {
   public:
    Reference(const Reference& other) : pool_(other.pool_), index_(other.index_) {
      pool_->buffers_[index_].reference_count.fetch_add(1, std::memory_order_relaxed);
    }
    Reference(Reference&& other) noexcept
        : pool_(std::exchange(other.pool_, nullptr)), index_(other.index_) {}
    ~Reference() {
      if (pool_ != nullptr) pool_->release_buffer(index_);
    }

    std::span<uint8_t> get_data() const { return pool_->buffers_[index_].data; }

   private:
    friend class BufferPool;
    Reference(BufferPool* pool, int index) : pool_(pool), index_(index) {}

    BufferPool* pool_;
    int index_;
  };

  // `buffer_count` must be in [1, kMaxBufferCount].
  BufferPool(size_t buffer_count, size_t buffer_bytes)
      : buffers_(buffer_count),
        buffer_bytes_(buffer_bytes),
        free_mask_(~uint64_t{0} >> (kMaxBufferCount - buffer_count)) {}

  // Returns nullopt if no buffer is free. A buffer is allocated on its first use.
  std::optional<Reference> acquire_buffer() {
    uint64_t mask = free_mask_.load(std::memory_order_relaxed);
    do {
      if (mask == 0) return std::nullopt;
    } while (!free_mask_.compare_exchange_weak(mask, mask & (mask - 1), std::memory_order_acquire));
    const int index = std::countr_zero(mask);
    buffers_[index].data.resize(buffer_bytes_);
    buffers_[index].reference_count.store(1, std::memory_order_relaxed);
    return Reference(this, index);
  }

  size_t count_free_buffers() const { return std::popcount(free_mask_.load()); }

 private:
  struct Buffer {
    std::atomic<uint32_t> reference_count{0};
    Bytes data;
  };

  void release_buffer(int index) {
    if (buffers_[index].reference_count.fetch_sub(1, std::memory_order_acq_rel) == 1) {
      free_mask_.fetch_or(uint64_t{1} << index, std::memory_order_release);
    }
  }

  std::vector<Buffer> buffers_;
  size_t buffer_bytes_;
  std::atomic<uint64_t> free_mask_;
};

}  // namespace replication
