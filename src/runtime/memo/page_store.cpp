#include "runtime/memo/page_store.h"

#include <sys/mman.h>

#include <cstring>

#include "runtime/support/hash.h"

namespace heddle::runtime {
namespace {

constexpr uint64_t kPageStoreCapacity = 256 * kGibibyte;

}  // namespace

PageStore::PageStore()
    : buffers_begin_(reinterpret_cast<PageContent*>(reserve_host_memory(kPageStoreCapacity))),
      buffers_end_(buffers_begin_) {
  // Small programs do not reach the first huge page.
  call_kernel(SYS_madvise, to_address(buffers_begin_) + kMebibyte, kPageStoreCapacity - kMebibyte,
              MADV_HUGEPAGE);
}

void PageStore::release_buffer(PageContent* buffer) {
  --buffer_count_;
  buffer->next_free = free_buffers_;
  free_buffers_ = buffer;
}

const PageContent* PageStore::intern_buffer(PageContent* buffer) {
  PageContent*& content = find_slot(buffer->bytes);
  if (content == nullptr) return content = buffer;
  release_buffer(buffer);
  return content;
}

const PageContent* PageStore::intern_copy(const uint8_t* bytes) {
  PageContent*& content = find_slot(bytes);
  if (content == nullptr) {
    content = allocate_buffer();
    std::memcpy(content->bytes, bytes, kPageSize);
  }
  return content;
}

PageContent*& PageStore::find_slot(const uint8_t* bytes) {
  for (uint64_t hash = hash_bytes(bytes, kPageSize);; ++hash) {
    PageContent*& content = contents_by_hash_[hash];
    if (content == nullptr || std::memcmp(content->bytes, bytes, kPageSize) == 0) return content;
  }
}

void PageStore::mark_content(const PageContent* content) {
  if (is_marked_.empty()) is_marked_.resize(buffers_end_ - buffers_begin_);
  if (content != nullptr) is_marked_[content - buffers_begin_] = true;
}

void PageStore::sweep_contents() {
  is_marked_.resize(buffers_end_ - buffers_begin_);
  for (auto entry = contents_by_hash_.begin(); entry != contents_by_hash_.end();) {
    if (is_marked_[entry->second - buffers_begin_]) {
      ++entry;
    } else {
      release_buffer(entry->second);
      entry = contents_by_hash_.erase(entry);
    }
  }
  is_marked_.clear();
}

}  // namespace heddle::runtime
