// Compiled with -mgeneral-regs-only: it runs between two instructions of the guest.

#include "runtime/host/machine/memo/versioned_memory.h"

namespace heddle::runtime {

void VersionedMemory::load_page(uint64_t page) {
  if (pages_[page].state != State::kDeferred) return;
  heddle_copy_or_fail(to_pointer(page * kPageSize), pages_[page].content, kPageSize);
  pages_[page].state = State::kLoaded;
}

void VersionedMemory::prepare_page(TouchedPage& touched, uint64_t size) {
  Page& page = instance_->pages_[touched.page];
  const uint64_t offset = touched.prepared_size;
  if (page.state == State::kUnseen) size = kPageSize;
  if (offset >= size) return;
  touched.prepared_size = size;
  uint8_t* bytes = to_pointer(touched.page * kPageSize + offset);
  if (page.state == State::kDeferred) {
    heddle_copy_or_fail(bytes, page.content->bytes + offset, size - offset);
    if (size == kPageSize) page.state = State::kLoaded;
  } else if (page.state == State::kModified) {
    if (offset == 0) touched.original_content = instance_->store_.allocate_buffer();
    heddle_copy_or_fail(touched.original_content->bytes + offset, bytes, size - offset);
  } else if (page.state == State::kUnseen) {
    touched.original_content = instance_->store_.allocate_buffer();
    if (!heddle_copy_or_fail(touched.original_content, bytes, kPageSize))
      page.state = State::kUnmapped;
  }
}

}  // namespace heddle::runtime
