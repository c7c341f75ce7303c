// An event is a segment together with all that happens before it. A trace is the set of events of
// a whole schedule. Schedules that differ only in the order of independent events have one trace.
#pragma once

#include <tsl/robin_map.h>

#include <deque>
#include <span>
#include <vector>

#include "runtime/host/machine/merge/word_model.h"
#include "runtime/host/model/machine.h"

namespace heddle::runtime {

struct Event;

struct EventKey {
  Word reply;
  const Event* previous;  // Of the same thread; null for its first event.
  // Of the thread, its vector clock, the events that the clock names, and whether the operation
  // that gave the reply wrote to its object.
  uint64_t history_hash;

  bool operator==(const EventKey&) const = default;
};

// What the scheduler can observe of a segment.
struct Event {
  EventKey key;
  SegmentResult result;  // Without accesses.
  Word initial_value;    // Of the request's object, as the guest's own code last wrote it.
  uint64_t stack_hash;
  std::vector<WordModel::Bytes> overwritten_bytes;
  std::vector<WordModel::ObservedBytes> observed_bytes;
  const Event* variant;  // The next older event whose key has the same hash, or null.
};

class TraceTable {
 public:
  // Returns the newest event with `key` whose observed bytes match `words`, or null.
  const Event* find_event(const EventKey& key, WordModel& words) const;
  // Returns the stored event that equals `event`. It hides a different one with the same key and
  // observed bytes.
  const Event* intern_event(Event event);

  // A trace is given by the last event of each thread.
  void add_trace(std::span<const Event* const> last_events);
  bool contains_trace(std::span<const Event* const> last_events) const;

  bool is_full() const { return entry_count_ + traces_.size() >= kMaxEntryCount; }

 private:
  static constexpr size_t kMaxEntryCount = 400'000;  // About 128 MB.
  static constexpr size_t kListElementsPerEntry = 8;
  static constexpr int kMaxVariantCount = 16;

  const Event* find_variant(const EventKey& key, auto is_match) const;

  size_t entry_count_ = 0;  // An event with long lists counts as several entries.
  std::deque<Event> events_;
  tsl::robin_map<uint64_t, const Event*> events_by_hash_;
  tsl::robin_map<uint64_t, std::vector<const Event*>> traces_;
};

}  // namespace heddle::runtime
