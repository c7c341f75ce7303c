// Immutable copies of pages. Equal contents share one copy, so comparing pointers compares pages.
#pragma once

#include <tsl/robin_map.h>

#include <vector>

#include "runtime/host/support/content_hash.h"
#include "runtime/host/support/system.h"

namespace heddle::runtime {

struct alignas(kPageSize) PageContent {
  union {
    uint8_t bytes[kPageSize];
    PageContent* next_free;
  };
};

class PageStore {
 public:
  PageStore();

  // A buffer is either released or interned. Uses no vector register.
  PageContent* allocate_buffer() {
    ++buffer_count_;
    PageContent* buffer = free_buffers_;
    if (buffer == nullptr) return buffers_end_++;
    free_buffers_ = buffer->next_free;
    return buffer;
  }

  void release_buffer(PageContent* buffer);
  const PageContent* intern_buffer(PageContent* buffer);
  const PageContent* intern_copy(const uint8_t* bytes);

  const ContentHash& get_hash(const PageContent* content) const {
    return hashes_[content - buffers_begin_];
  }
  // Returns null if no content has `hash`.
  const PageContent* find_content(const ContentHash& hash) const;

  // Garbage collection: mark each content that is in use, then sweep.
  void mark_content(const PageContent* content);
  void sweep_contents();

  uint64_t get_size_bytes() const { return buffer_count_ * kPageSize; }
  uint64_t get_free_bytes() const {
    return (buffers_end_ - buffers_begin_ - buffer_count_) * kPageSize;
  }

 private:
  // Returns the slot for these bytes, which is null if they are new.
  PageContent*& find_slot(const uint8_t* bytes, const ContentHash& hash);

  PageContent* const buffers_begin_;
  PageContent* buffers_end_;
  ContentHash* const hashes_;  // One per buffer.
  PageContent* free_buffers_ = nullptr;
  uint64_t buffer_count_ = 0;
  tsl::robin_map<uint64_t, PageContent*> contents_by_hash_;
  std::vector<bool> is_marked_;
};

}  // namespace heddle::runtime
