// The accesses that memoized segments make to watched granules, in order and with their stacks.
//
// Access sets have neither, so such a segment runs once more as native code, with the callbacks of
// the replay executor, and its writes are undone. The outer frames of the stacks are not inputs of
// the segment, so a list applies only while their return addresses and frame pointers are the
// same.
#pragma once

#include <unordered_map>

#include "runtime/host/detect/detector.h"
#include "runtime/host/machine/memo/segment_entry.h"
#include "runtime/host/shadow/collector.h"

namespace heddle::runtime {

class WatchedAccessCache {
 public:
  WatchedAccessCache(Detector& detector, Machine& machine, VersionedMemory& memory)
      : detector_(detector), machine_(machine), memory_(memory) {}

  bool has_watched_access(const SegmentEntry& entry) {
    if (entry.watch.watched_count != watched_granules_.size()) count_accessed_granules(entry);
    return entry.watch.accessed_count != 0;
  }
  // For these two, memory must be as it is before the segment, which must end in a request of the
  // guest. Call the second if the first returns null. The result is valid until the next call.
  const std::vector<WatchedAccess>* find_accesses(const SegmentEntry& entry);
  const std::vector<WatchedAccess>& record_accesses(const SegmentEntry& entry);

  // Call this when entries are destroyed.
  void clear_lists() { lists_by_entry_.clear(); }

 private:
  struct AccessList {
    std::vector<WatchedAccess> accesses;
    std::map<uint64_t, uint64_t> stack_words_by_slot;
    bool is_reusable = true;  // False if a stack depends on further words.

    void add_access(const WatchedAccess& access, const StackTable::KnownTrace& stack);
  };

  void count_accessed_granules(const SegmentEntry& entry);
  bool is_in_memory(const std::pair<const uint64_t, uint64_t>& slot_and_word);
  AccessList run_native_code(const SegmentEntry& entry);

  Detector& detector_;
  const GranuleSet& watched_granules_ = detector_.get_watched_granules();
  Machine& machine_;
  VersionedMemory& memory_;
  std::unordered_map<const SegmentEntry*, std::vector<AccessList>> lists_by_entry_;
  AccessCollector collector_;
};

}  // namespace heddle::runtime
