#include "runtime/host/model/observed_stores.h"

#include <algorithm>

namespace heddle::runtime {

void ObservedStores::add_store(const RecordedStore*& last, ThreadId thread, uint32_t step) {
  RecordedStore* store = undo_log_.allocate<RecordedStore>();
  *store = {thread, step, happens_before_.get_clock(thread), last};
  undo_log_.modify(last) = store;
}

void ObservedStores::add_read(const RecordedStore* last, ThreadId thread, uint32_t step,
                              uint32_t store_step) {
  const RecordedStore* store = last;
  while (store != nullptr && store->step > store_step) store = store->older;
  if (store == nullptr || store->thread == thread) return;
  reads_.push_front(undo_log_, {{thread, step, happens_before_.get_time(thread)}, store});
}

bool ObservedStores::follows_any_event(ThreadId thread, std::vector<Event> events) const {
  const uint32_t first_step = std::ranges::min(events, {}, &Event::step).step;
  std::vector<RecordedRead> reads;
  for (const RecordedRead& read : reads_) {
    if (read.event.step < first_step) break;
    reads.push_back(read);
  }
  std::ranges::reverse(reads);
  // A thread's first read in a chain precedes its later ones.
  ThreadSet readers;
  for (const RecordedRead& read : reads) {
    const RecordedStore& store = *read.store;
    const auto precedes_store = [&](const Event& event) {
      return event.thread == store.thread ? event.step <= store.step
                                          : event.time <= store.thread_clock.get_time(event.thread);
    };
    if (readers.contains(read.event.thread) || std::ranges::none_of(events, precedes_store))
      continue;
    readers.insert(read.event.thread);
    events.push_back(read.event);
  }
  return std::ranges::any_of(events, [&](const Event& event) {
    return happens_before_.is_ordered(event.thread, event.time, thread);
  });
}

}  // namespace heddle::runtime
