#include "runtime/host/machine/native/native_process_pages.h"
#include <sys/mman.h>
#include <sys/syscall.h>
#include "runtime/host/shadow/access_set.h"
#include "runtime/host/support/line.h"
#include "runtime/host/support/system.h"

namespace heddle::runtime {
namespace {

void set_real_protection(AddressRange range, int flags) {
  if (call_kernel(SYS_mprotect, range.begin, range.size(), flags) < 0) {
    exit_with_error("cannot protect the memory of a forked process; raise vm.max_map_count");
  }
}

}  // namespace

NativeProcessPages* NativeProcessPages::tracking_instance_ = nullptr;

bool NativeProcessPages::resolve_fault(uint64_t address) {
  NativeProcessPages* const self = tracking_instance_;
  const int flags = self != nullptr ? self->tracked_flags_.get_value(address) : 0;
  const uint64_t page = address / kPageSize;
  if (flags == 0 || !self->written_pages_.insert(page).second) return false;
  self->observer_->note_write(page, kAllBits);
  set_real_protection({page * kPageSize, (page + 1) * kPageSize}, flags);
  return true;
}

void NativeProcessPages::track_writes(RangeSpan ranges, ProcessMemory& observer) {
  tracking_instance_ = this;
  observer_ = &observer;
  heddle_process_view.is_tracking_writes = 1;
  for (const AddressRange& range : ranges) {
    mappings_.for_each_writable_part(range, [&](AddressRange part, int flags) {
      tracked_flags_.set_value(part, flags);
      set_real_protection(part, (flags & ~PROT_WRITE) | PROT_READ);
    });
  }
}

void NativeProcessPages::end_tracking() {
  for (const auto& [range, flags] : tracked_flags_.get_entries()) set_real_protection(range, flags);
  tracked_flags_ = {};
  written_pages_.clear();
  tracking_instance_ = nullptr;
  observer_ = nullptr;
  heddle_process_view.is_tracking_writes = 0;
}

void NativeProcessPages::write_lines(uint64_t page, const uint8_t* bytes, uint64_t lines) {
  for_each_bit(lines, [&](uint64_t line) {
    Line::load(bytes + line * kLineSize).store(to_pointer(page * kPageSize + line * kLineSize));
  });
}

}  // namespace heddle::runtime
