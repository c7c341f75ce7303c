#include "runtime/host/machine/merge/trace_table.h"

#include <algorithm>
#include <cstring>

namespace heddle::runtime {
namespace {

bool are_equal_events(const Event& left, const Event& right) {
  static_assert(std::has_unique_object_representations_v<Request>);
  return left.key == right.key && left.result.context == right.result.context &&
         std::memcmp(&left.result.request, &right.result.request, sizeof(Request)) == 0 &&
         left.result.has_shared_write == right.result.has_shared_write &&
         left.initial_value == right.initial_value && left.stack_hash == right.stack_hash &&
         left.overwritten_bytes == right.overwritten_bytes;
}

}  // namespace

const Event* TraceTable::find_variant(const EventKey& key, auto is_match) const {
  const auto found = events_by_hash_.find(hash_bytes(&key, sizeof key));
  const Event* event = found != events_by_hash_.end() ? found->second : nullptr;
  for (int count = 0; event != nullptr && count < kMaxVariantCount; ++count) {
    if (event->key == key && is_match(*event)) return event;
    event = event->variant;
  }
  return nullptr;
}

const Event* TraceTable::find_event(const EventKey& key, WordModel& words) const {
  return find_variant(key, [&](const Event& event) {
    return std::ranges::all_of(event.observed_bytes,
                               [&](const auto& observed) { return words.matches_bytes(observed); });
  });
}

const Event* TraceTable::intern_event(Event event) {
  const Event* stored = find_variant(
      event.key, [&](const Event& other) { return other.observed_bytes == event.observed_bytes; });
  if (stored != nullptr && are_equal_events(*stored, event)) return stored;
  entry_count_ +=
      1 + (event.overwritten_bytes.size() + event.observed_bytes.size()) / kListElementsPerEntry;
  const Event*& newest = events_by_hash_[hash_bytes(&event.key, sizeof event.key)];
  event.variant = newest;
  return newest = &events_.emplace_back(std::move(event));
}

void TraceTable::add_trace(std::span<const Event* const> last_events) {
  traces_[hash_bytes(last_events.data(), last_events.size_bytes())].assign(last_events.begin(),
                                                                           last_events.end());
}

bool TraceTable::contains_trace(std::span<const Event* const> last_events) const {
  const auto found = traces_.find(hash_bytes(last_events.data(), last_events.size_bytes()));
  return found != traces_.end() && std::ranges::equal(found->second, last_events);
}

}  // namespace heddle::runtime
