// Compiled with -mgeneral-regs-only: it runs between two instructions of the guest.

#include "runtime/memo/versioned_memory.h"

namespace heddle::runtime {

void VersionedMemory::load_page(uint64_t page) {
  if (pages_[page].state != State::kDeferred) return;
  heddle_copy_or_fail(to_pointer(page * kPageSize), pages_[page].content, kPageSize);
  pages_[page].state = State::kLoaded;
}

void VersionedMemory::prepare_page(TouchedPage& touched) {
  VersionedMemory& memory = *instance_;
  memory.load_page(touched.page);
  State& state = memory.pages_[touched.page].state;
  if (state != State::kUnseen && state != State::kModified) return;
  touched.original_content = memory.store_.allocate_buffer();
  if (!heddle_copy_or_fail(touched.original_content, to_pointer(touched.page * kPageSize),
                           kPageSize)) {
    state = State::kUnmapped;
  }
}

}  // namespace heddle::runtime
