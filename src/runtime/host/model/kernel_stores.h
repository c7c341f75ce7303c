// A call that writes mapped bytes of a file is a release store to each atomic object among them.
// The host learns of an object only at its first operation, so it keeps the call's clock until
// then.
#pragma once

#include "runtime/host/detect/happens_before.h"
#include "runtime/host/support/interval_map.h"

namespace heddle::runtime {

class KernelStores {
 public:
  KernelStores(UndoLog& undo_log, HappensBefore& happens_before)
      : undo_log_(undo_log), happens_before_(happens_before) {}

  bool empty() const { return change_count_ == 0; }

  void add_store(ThreadId thread, AddressRange addresses) {
    VectorClock& clock = *undo_log_.allocate<VectorClock>() = {};
    happens_before_.release_clock(thread, clock);
    if (clock.size != 0) set_clock(addresses, &clock);
  }

  // Moves the clocks of the stores to `addresses` into `target`.
  void move_clocks(AddressRange addresses, VectorClock& target) {
    const auto entries = get_clocks().find_entries(addresses);
    for (const auto& [range, clock] : entries) happens_before_.merge_clock(target, *clock);
    if (!entries.empty()) set_clock(addresses, nullptr);
  }

 private:
  IntervalMap<const VectorClock*>& get_clocks() {
    while (clocks_.get_change_count() > change_count_) clocks_.undo_change();
    return clocks_;
  }
  void set_clock(AddressRange addresses, const VectorClock* clock) {
    get_clocks().set_value(addresses, clock);
    ++undo_log_.modify(change_count_);
  }

  UndoLog& undo_log_;
  HappensBefore& happens_before_;
  IntervalMap<const VectorClock*> clocks_;
  uint64_t change_count_ = 0;  // The undo log restores this, and get_clocks then restores clocks_.
};

}  // namespace heddle::runtime
