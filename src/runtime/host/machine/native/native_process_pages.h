// The SwitchableMemory of native code. It finds the first write to a page by making it read-only.
#pragma once

#include <tsl/robin_set.h>
#include "runtime/host/machine/native/real_mappings.h"

namespace heddle::runtime {

// At most one may exist.
class NativeProcessPages final : public SwitchableMemory {
 public:
  explicit NativeProcessPages(const PageProtections& protections) : protections_(protections) {}

  RealMappings& get_mappings() { return mappings_; }
  // Null unless writes are tracked.
  ProcessMemory* get_observer() const { return observer_; }

  // For the handler of SIGSEGV. Returns whether the instruction can now be repeated.
  static bool resolve_fault(uint64_t address);

  RealRanges list_real_ranges() override { return mappings_.list_ranges(protections_); }
  void track_writes(RangeSpan ranges, ProcessMemory& observer) override;
  void end_tracking() override;
  const uint8_t* read_page(uint64_t page) override { return to_pointer(page * kPageSize); }
  void write_lines(uint64_t page, const uint8_t* bytes, uint64_t lines) override;

 private:
  static NativeProcessPages* tracking_instance_;

  const PageProtections& protections_;
  RealMappings mappings_;
  ProcessMemory* observer_ = nullptr;
  IntervalMap<int> tracked_flags_;  // By address, the PROT_ flags that a write restores.
  tsl::robin_set<uint64_t, AddressHash> written_pages_;
};

}  // namespace heddle::runtime
