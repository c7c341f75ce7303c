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

int NativeProcessPages::get_flags(uint64_t address) const {
  const auto entry = changed_flags_.find(selected_);
  const int changed_value = entry != changed_flags_.end() ? entry->second.get_value(address) : 0;
  return std::max(changed_value != 0 ? changed_value : initial_flags_.get_value(address), 1) - 1;
}

bool NativeProcessPages::resolve_fault(uint64_t address) {
  NativeProcessPages* const self = tracking_instance_;
  const int flags = self != nullptr ? self->get_flags(address) : 0;
  const uint64_t page = address / kPageSize;
  if ((flags & PROT_WRITE) == 0 || !self->written_pages_.insert(page).second) return false;
  self->observer_->record_write(page, kAllBits);
  set_real_protection({page * kPageSize, (page + 1) * kPageSize}, flags);
  return true;
}

// A copied page gets its write permission only at its first write.
void NativeProcessPages::apply_flags(AddressRange range, int flags) {
  set_real_protection(range, flags);
  if ((flags & PROT_WRITE) == 0) return;
  const auto protect_pages = [&](AddressRange part) {
    if (part.size() != 0) set_real_protection(part, (flags & ~PROT_WRITE) | PROT_READ);
  };
  for (const AddressRange& copied :
       find_overlapping_ranges(observer_->get_copied_ranges(), range)) {
    AddressRange rest{std::max(range.begin, copied.begin), std::min(range.end, copied.end)};
    for (auto page = written_pages_.lower_bound(rest.begin / kPageSize);
         page != written_pages_.end() && *page * kPageSize < rest.end; ++page) {
      protect_pages({std::exchange(rest.begin, (*page + 1) * kPageSize), *page * kPageSize});
    }
    protect_pages(rest);
  }
}

bool NativeProcessPages::emulate_protection_call(const SystemCall& call) {
  const AddressRange range{call.arguments[0],
                           call.arguments[0] + align_up(call.arguments[1], kPageSize)};
  const auto flags = static_cast<int>(call.arguments[2]);
  if (call.number != SYS_mprotect || observer_ == nullptr || range.begin % kPageSize != 0 ||
      range.begin >= range.end || (flags & ~(PROT_READ | PROT_WRITE | PROT_EXEC)) != 0 ||
      observer_->find_inheritance(range) == Inheritance::kNone)
    return false;
  for (const AddressRange& part : subtract_ranges({&range, 1}, changed_ranges_)) {
    mappings_.for_each_part(part, [&](AddressRange addresses, int initial) {
      initial_flags_.set_value(addresses, initial + 1);
    });
  }
  changed_ranges_.push_back(range);
  changed_ranges_ = merge_ranges(std::move(changed_ranges_));
  changed_flags_[selected_].set_value(range, flags + 1);
  apply_flags(range, flags);
  return true;
}

void NativeProcessPages::track_writes(RangeSpan ranges, ProcessMemory& observer) {
  tracking_instance_ = this;
  observer_ = &observer;
  heddle_process_view.is_tracking_writes = 1;
  for (const AddressRange& range : ranges) {
    mappings_.for_each_part(range, [&](AddressRange part, int flags) {
      initial_flags_.set_value(part, flags + 1);
      if ((flags & PROT_WRITE) != 0) set_real_protection(part, (flags & ~PROT_WRITE) | PROT_READ);
    });
  }
}

void NativeProcessPages::end_tracking() {
  for (const auto& [range, value] : initial_flags_.get_entries())
    set_real_protection(range, value - 1);
  for (const auto& [range, value] : changed_flags_[0].get_entries()) {
    set_real_protection(range, value - 1);
    mappings_.record_system_call(
        {SYS_mprotect, {range.begin, range.size(), static_cast<uint64_t>(value - 1)}}, 0);
  }
  initial_flags_ = {};
  changed_ranges_.clear();
  changed_flags_.clear();
  written_pages_.clear();
  tracking_instance_ = nullptr;
  observer_ = nullptr;
  heddle_process_view.is_tracking_writes = 0;
}

void NativeProcessPages::remove_protections() {
  for (const AddressRange& range : changed_ranges_)
    set_real_protection(range, PROT_READ | PROT_WRITE);
}

void NativeProcessPages::restore_protections(ProcessId selected, ProcessId child) {
  selected_ = selected;
  if (changed_ranges_.empty()) return;
  const FlagMap& changed_flags = changed_flags_[selected];
  if (child != selected) changed_flags_[child] = changed_flags;
  for (const AddressRange& range : changed_ranges_) {
    for (const auto& [addresses, value] : initial_flags_.find_entries(range))
      apply_flags({std::max(range.begin, addresses.begin), std::min(range.end, addresses.end)},
                  value - 1);
  }
  for (const auto& [range, value] : changed_flags.get_entries()) apply_flags(range, value - 1);
}

void NativeProcessPages::write_lines(uint64_t page, const uint8_t* bytes, uint64_t lines) {
  for_each_bit(lines, [&](uint64_t line) {
    Line::load(bytes + line * kLineSize).store(to_pointer(page * kPageSize + line * kLineSize));
  });
}

}  // namespace heddle::runtime
