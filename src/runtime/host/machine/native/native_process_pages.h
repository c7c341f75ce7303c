// The SwitchableMemory of native code. It finds the first write to a page by making it read-only.
// Each process has its own protections for inherited pages, which a switch exchanges too.
#pragma once

#include <map>
#include <set>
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

  // Returns false, and does nothing, unless `call` is a valid mprotect of inherited memory.
  bool emulate_protection_call(const SystemCall& call);

  RealRanges list_real_ranges() override { return mappings_.list_ranges(protections_); }
  void track_writes(RangeSpan ranges, ProcessMemory& observer) override;
  void end_tracking() override;
  void remove_protections() override;
  void restore_protections(ProcessId selected, ProcessId child) override;
  const uint8_t* read_page(uint64_t page) override { return to_pointer(page * kPageSize); }
  void write_lines(uint64_t page, const uint8_t* bytes, uint64_t lines) override;

 private:
  // By address, 1 + the PROT_ flags.
  using FlagMap = IntervalMap<int>;

  // Returns the PROT_ flags that the selected process has at `address`.
  int get_flags(uint64_t address) const;
  void apply_flags(AddressRange range, int flags);

  static NativeProcessPages* tracking_instance_;

  const PageProtections& protections_;
  RealMappings mappings_;
  ProcessMemory* observer_ = nullptr;
  std::set<uint64_t> written_pages_;
  ProcessId selected_ = 0;
  FlagMap initial_flags_;     // Of the copied ranges, and of all others that have had an mprotect.
  RangeList changed_ranges_;  // By an mprotect in any process.
  std::map<ProcessId, FlagMap> changed_flags_;
};

}  // namespace heddle::runtime
