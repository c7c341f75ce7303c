// The happens-before edges of files, and the condition for torn reads.
//
// Each byte has the call that changed it last, so a read is ordered after exactly the calls whose
// bytes it returns. This state is in the host because it depends on the order of unrelated calls.
// In guest memory it would be an input of every read.
#pragma once

#include <unordered_map>

#include "runtime/abi/kernel_command.h"
#include "runtime/host/detect/happens_before.h"
#include "runtime/host/model/observed_stores.h"
#include "runtime/host/support/interval_map.h"

namespace heddle::runtime {

class FileHistories {
 public:
  struct Call {
    FileAccess access;
    uint64_t inode_address;
    uint64_t ended_wait_count;  // Of the sleeps and timeouts of all threads so far.
    ThreadId thread;
    uint32_t step;
  };

  struct TornRead {
    UnwrittenPart unwritten_part;
    uint32_t write_step;
  };

  FileHistories(UndoLog& undo_log, HappensBefore& happens_before)
      : undo_log_(undo_log), happens_before_(happens_before) {}

  // `time_ns` is the file's new change time.
  void add_change(const Call& call, uint64_t time_ns);
  // Orders the thread after the changes that the call sees. Returns the number of page
  // boundaries at which it can tear.
  uint64_t observe_changes(const Call& call);
  // Applies to the last call of observe_changes. See KernelCommand::kTearRead.
  TornRead tear_read(const Call& call);

  // Returns null unless a write can be in progress. Otherwise the result must get all atomic
  // operations.
  ObservedStores* find_observed_stores(uint64_t ended_wait_count) {
    return last_tearable_wait_count_ == ended_wait_count ? &observed_stores_ : nullptr;
  }

 private:
  struct Change {
    Call call;
    VectorClock clock;
    VectorClock overwritten_clock;  // Of the changes whose bytes it has saved.
    uint64_t time;                  // Of its thread, as in HappensBefore.
    uint64_t earlier_saved_size;    // Of all earlier writes of its thread.
    const Change* older;            // Of the same file.
  };

  struct History {
    // The undo log restores this, and get_history then restores `last_changes`.
    struct State {
      std::array<VectorClock, 3> clocks;  // By the logarithm of a FileProperty.
      const Change* newest;
      uint64_t map_change_count;
      uint64_t next_tick_ns;  // From this time on, a change of the content alters the file's times.
    } state{};
    IntervalMap<const Change*> last_changes;  // By offset.
  };

  History& get_history(uint64_t inode_address);
  bool may_be_in_progress(const Change& write, const History& history, const Call& read) const;

  UndoLog& undo_log_;
  HappensBefore& happens_before_;
  std::unordered_map<uint64_t, History> histories_;      // By the inode's address.
  std::array<uint64_t, kMaxThreadCount> saved_sizes_{};  // Of all writes of each thread.
  ObservedStores observed_stores_{undo_log_, happens_before_};
  // Call::ended_wait_count of the last write that can tear and crosses a page boundary.
  uint64_t last_tearable_wait_count_ = UINT64_MAX;

  // From observe_changes to tear_read.
  const Change* torn_write_ = nullptr;
  AddressRange unwritten_offsets_;
};

}  // namespace heddle::runtime
