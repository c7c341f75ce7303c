#include "runtime/merge/trace_table.h"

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

const Event* TraceTable::find_event(const EventKey& key) const {
  const auto found = events_by_hash_.find(hash_bytes(&key, sizeof key));
  return found != events_by_hash_.end() && found->second->key == key ? found->second : nullptr;
}

const Event* TraceTable::intern_event(Event event) {
  const Event*& stored = events_by_hash_[hash_bytes(&event.key, sizeof event.key)];
  if (stored == nullptr || !are_equal_events(*stored, event))
    stored = &events_.emplace_back(std::move(event));
  return stored;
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
