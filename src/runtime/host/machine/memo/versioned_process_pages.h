// The SwitchableMemory of the memoizer. A switch consists of direct writes, which a rollback undoes
// like any other. So a cached segment needs no notion of a process: its inputs are compared with
// the memory of the one that runs it.
#pragma once

#include "runtime/host/machine/memo/segment_entry.h"
#include "runtime/host/machine/memo/versioned_memory.h"
#include "runtime/host/machine/native/native_process_pages.h"

namespace heddle::runtime {

class VersionedProcessPages final : public SwitchableMemory {
 public:
  VersionedProcessPages(VersionedMemory& memory, NativeProcessPages& native_pages)
      : memory_(memory), native_pages_(native_pages) {}

  // Continues the tracking of native code. Call it before the snapshot.
  void replace_native_tracking() {
    observer_ = native_pages_.get_observer();
    native_pages_.end_tracking();
  }

  // Whether a schedule has forked. Tapes and predictions take an address for one byte, so they are
  // not used from then on.
  bool has_forked() const { return observer_ != nullptr; }
  bool is_tracking() const { return has_forked() && observer_->is_tracking(); }

  // These two require is_tracking, and must precede the writes.
  void record_write(uint64_t address) {
    observer_->record_write(address / kPageSize, get_line_bit(address));
  }
  void record_writes(const SegmentEntry& entry) {
    entry.outputs.for_each_page(
        [&](uint64_t page, uint64_t lines) { observer_->record_write(page, lines); });
    // As in rerun_native_code.
    if (is_fault(entry.result.request)) record_write(entry.result.context.rsp - sizeof(uint64_t));
  }

  RealRanges list_real_ranges() override {
    return native_pages_.get_mappings().list_ranges(memory_.get_protections());
  }
  void track_writes(RangeSpan /*ranges*/, ProcessMemory& observer) override {
    observer_ = &observer;
  }
  void end_tracking() override {}
  const uint8_t* read_page(uint64_t page) override { return memory_.read_bytes(page * kPageSize); }
  void write_lines(uint64_t page, const uint8_t* bytes, uint64_t lines) override {
    for_each_bit(lines, [&](uint64_t line) {
      memory_.write_line(page * kPageSize + line * kLineSize, Line::load(bytes + line * kLineSize),
                         kAllBits);
    });
  }

 private:
  VersionedMemory& memory_;
  NativeProcessPages& native_pages_;
  ProcessMemory* observer_ = nullptr;
};

}  // namespace heddle::runtime
