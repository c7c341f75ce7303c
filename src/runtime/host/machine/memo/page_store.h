// Immutable copies of pages. Equal contents share one copy, so comparing pointers compares pages.
#pragma once

#include <tsl/robin_map.h>

#include <vector>

#include "runtime/host/support/content_hash.h"
#include "runtime/host/support/system.h"

namespace heddle::runtime {

struct alignas(kPageSize) PageContent {
  uint8_t bytes[kPageSize];
};

class PageStore {
 public:
  PageStore();

  // A buffer is either released or interned. Uses no vector register.
  PageContent* allocate_buffer() {
    ++buffer_count_;
    if (free_count_ == 0) return buffers_end_++;
    if (discarded_count_ == free_count_--) --discarded_count_;
    return free_buffers_[free_count_];
  }

  void release_buffer(PageContent* buffer);
  const PageContent* intern_buffer(PageContent* buffer);
  const PageContent* intern_copy(const uint8_t* bytes);

  uint64_t get_index(const PageContent* content) const { return content - buffers_begin_; }
  uint64_t get_index_limit() const { return get_index(buffers_end_); }
  const ContentHash& get_hash(const PageContent* content) const {
    return hashes_[get_index(content)];
  }
  // Returns null if no content has `hash`.
  const PageContent* find_content(const ContentHash& hash) const;

  // Garbage collection: mark each content that is in use, then sweep.
  void mark_content(const PageContent* content);
  void sweep_contents();

  uint64_t get_size_bytes() const { return buffer_count_ * kPageSize; }
  // Of the free buffers that are resident.
  uint64_t get_free_bytes() const { return (free_count_ - discarded_count_) * kPageSize; }
  void discard_free_memory();

 private:
  // Returns the slot for the content with `hash`, which is null if that is new.
  PageContent*& find_slot(const ContentHash& hash);

  PageContent* const buffers_begin_;
  PageContent* buffers_end_;
  ContentHash* const hashes_;         // One per buffer.
  PageContent** const free_buffers_;  // A stack, whose first elements are not resident.
  uint64_t free_count_ = 0;
  uint64_t discarded_count_ = 0;
  uint64_t buffer_count_ = 0;
  tsl::robin_map<uint64_t, PageContent*> contents_by_hash_;
  std::vector<bool> is_marked_;
};

}  // namespace heddle::runtime
