// A thread that reads a store runs after all earlier steps of the store's thread, whatever the
// memory order. That excludes a torn read of a file, so the reads that happens-before does not
// cover are recorded while a write can be in progress.
#pragma once

#include <vector>

#include "runtime/host/detect/happens_before.h"
#include "runtime/host/support/undo_list.h"

namespace heddle::runtime {

class ObservedStores {
 public:
  struct Event {
    ThreadId thread;
    uint32_t step;
    uint64_t time;  // As in HappensBefore.
  };

  struct RecordedStore {
    ThreadId thread;
    uint32_t step;
    VectorClock thread_clock;
    const RecordedStore* older;
  };

  ObservedStores(UndoLog& undo_log, const HappensBefore& happens_before)
      : undo_log_(undo_log), happens_before_(happens_before) {}

  // Call these two before the operation's effects on happens-before. `last` is the object's last
  // recorded store, or null. A read returns the last store up to `store_step`.
  void add_store(const RecordedStore*& last, ThreadId thread, uint32_t step);
  void add_read(const RecordedStore* last, ThreadId thread, uint32_t step, uint32_t store_step);

  // Returns whether a chain of reads and happens-before edges leads from one of `events` to the
  // next access of `thread`.
  bool follows_any_event(ThreadId thread, std::vector<Event> events) const;

 private:
  struct RecordedRead {
    Event event;
    const RecordedStore* store;
  };

  UndoLog& undo_log_;
  const HappensBefore& happens_before_;
  UndoList<RecordedRead> reads_;
};

}  // namespace heddle::runtime
