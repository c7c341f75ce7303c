#include "runtime/host/machine/memo/page_store.h"

#include <algorithm>
#include <cstring>
#include <span>
#include <utility>

#include "runtime/host/support/host_allocator.h"

namespace heddle::runtime {
namespace {

constexpr uint64_t kPageStoreCapacity = 256 * kGibibyte;

}  // namespace

PageStore::PageStore()
    : buffers_begin_(reinterpret_cast<PageContent*>(reserve_growing_memory(kPageStoreCapacity))),
      buffers_end_(buffers_begin_),
      hashes_(reinterpret_cast<ContentHash*>(
          reserve_host_memory(kPageStoreCapacity / kPageSize * sizeof(ContentHash)))),
      free_buffers_(reinterpret_cast<PageContent**>(
          reserve_host_memory(kPageStoreCapacity / kPageSize * sizeof(PageContent*)))) {}

void PageStore::release_buffer(PageContent* buffer) {
  --buffer_count_;
  free_buffers_[free_count_++] = buffer;
}

void PageStore::discard_free_memory() {
  const std::span buffers(free_buffers_ + discarded_count_, free_buffers_ + free_count_);
  std::ranges::sort(buffers);
  AddressRange run;
  for (const PageContent* buffer : buffers) {
    if (to_address(buffer) != run.end) discard_memory(std::exchange(run, {to_address(buffer)}));
    run.end = to_address(buffer + 1);
  }
  discard_memory(run);
  discarded_count_ = free_count_;
}

const PageContent* PageStore::intern_buffer(PageContent* buffer) {
  const ContentHash hash = hashes_[buffer - buffers_begin_] = hash_content(buffer, kPageSize);
  PageContent*& content = find_slot(hash);
  if (content == nullptr) return content = buffer;
  release_buffer(buffer);
  return content;
}

const PageContent* PageStore::intern_copy(const uint8_t* bytes) {
  const ContentHash hash = hash_content(bytes, kPageSize);
  PageContent*& content = find_slot(hash);
  if (content == nullptr) {
    content = allocate_buffer();
    std::memcpy(content->bytes, bytes, kPageSize);
    hashes_[content - buffers_begin_] = hash;
  }
  return content;
}

const PageContent* PageStore::find_content(const ContentHash& hash) const {
  const auto entry = contents_by_hash_.find(hash.low);
  return entry != contents_by_hash_.end() && get_hash(entry->second) == hash ? entry->second
                                                                             : nullptr;
}

PageContent*& PageStore::find_slot(const ContentHash& hash) {
  for (uint64_t key = hash.low;; ++key) {
    PageContent*& content = contents_by_hash_[key];
    if (content == nullptr || get_hash(content) == hash) return content;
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
