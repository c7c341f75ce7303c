#include "runtime/host/model/file_histories.h"

#include <utility>

#include "runtime/host/shadow/access_set.h"

namespace heddle::runtime {

FileHistories::History& FileHistories::get_history(uint64_t inode_address) {
  History& history = histories_[inode_address];
  while (history.last_changes.get_change_count() > history.state.map_change_count) {
    history.last_changes.undo_change();
  }
  return history;
}

void FileHistories::add_change(const Call& call, uint64_t time_ns) {
  const FileAccess& access = call.access;
  History& history = get_history(call.inode_address);
  History::State& state = undo_log_.modify(history.state);
  Change& change = *undo_log_.allocate<Change>();
  change = {.call = call,
            .time = happens_before_.get_time(call.thread),
            .earlier_saved_size = saved_sizes_[call.thread],
            .older = std::exchange(state.newest, &change)};
  happens_before_.release_clock(call.thread, change.clock);

  const uint8_t properties =
      access.properties | (time_ns >= state.next_tick_ns ? kAttributeProperty : 0);
  for_each_bit(properties, [&](uint64_t index) {
    happens_before_.merge_clock(state.clocks[index], change.clock);
  });
  // After a call that may have set the times, the next change alters them in any tick.
  state.next_tick_ns = (access.properties & kAttributeProperty) != 0 ? 0 : time_ns + 1;

  if (const AddressRange saved = access.get_saved_offsets(); access.can_tear && saved.size() != 0) {
    undo_log_.modify(saved_sizes_[call.thread]) += saved.size();
    for (const auto& [offsets, overwritten] : history.last_changes.find_entries(saved)) {
      happens_before_.merge_clock(change.overwritten_clock, overwritten->clock);
    }
  }
  if (access.can_tear && align_up(access.offsets.begin + 1, kPageSize) < access.offsets.end) {
    undo_log_.modify(last_tearable_wait_count_) = call.ended_wait_count;
  }
  if (access.offsets.size() == 0) return;
  // A write beyond the end of the file also creates the zeros before it.
  history.last_changes.set_value(
      {std::min(access.offsets.begin, access.old_size), access.offsets.end}, &change);
  ++state.map_change_count;
}

uint64_t FileHistories::observe_changes(const Call& call) {
  const FileAccess& access = call.access;
  const History& history = get_history(call.inode_address);
  torn_write_ = nullptr;
  // Linux copies in ascending order, so the changes at lower offsets already order the read.
  for (const auto& [offsets, change] : history.last_changes.find_entries(access.offsets)) {
    const uint64_t begin =
        std::max({offsets.begin, access.offsets.begin, change->call.access.offsets.begin});
    const uint64_t boundary = align_up(begin + 1, kPageSize);
    const uint64_t end = std::min(offsets.end, access.offsets.end);
    if (access.can_tear && torn_write_ == nullptr && boundary < end &&
        may_be_in_progress(*change, history, call)) {
      torn_write_ = change;
      unwritten_offsets_ = {boundary, end};
    }
    happens_before_.acquire_clock(call.thread, change->clock);
  }
  for_each_bit(access.properties, [&](uint64_t index) {
    happens_before_.acquire_clock(call.thread, history.state.clocks[index]);
  });
  return torn_write_ != nullptr ? align_up(unwritten_offsets_.size(), kPageSize) / kPageSize : 0;
}

bool FileHistories::may_be_in_progress(const Change& write, const History& history,
                                       const Call& read) const {
  const uint64_t saved_size = write.call.access.get_saved_offsets().size();
  const uint64_t later_saved_size = saved_sizes_[write.call.thread] - write.earlier_saved_size;
  if (!write.call.access.can_tear || write.call.ended_wait_count != read.ended_wait_count ||
      (saved_size != 0 && later_saved_size > std::max(saved_size, kMaxSavedSize))) {
    return false;
  }
  // Linux serializes the changes of a file, so the end of a later one implies that of `write`.
  std::vector<ObservedStores::Event> changes;
  for (const Change* change = history.state.newest; change != write.older; change = change->older) {
    if (happens_before_.is_ordered(change->call.thread, change->time, read.thread)) return false;
    changes.push_back({change->call.thread, change->call.step, change->time});
  }
  return !observed_stores_.follows_any_event(read.thread, std::move(changes));
}

FileHistories::TornRead FileHistories::tear_read(const Call& call) {
  happens_before_.acquire_clock(call.thread, torn_write_->overwritten_clock);
  const FileAccess& write = torn_write_->call.access;
  const uint64_t begin = unwritten_offsets_.begin + call.access.old_size * kPageSize;
  const uint64_t end = unwritten_offsets_.end;
  return {{.saved_address = write.saved_address + (begin - write.get_saved_offsets().begin),
           .is_at_end = end > write.old_size,
           .distance = static_cast<uint32_t>(begin - call.access.offsets.begin),
           .size = static_cast<uint32_t>(std::clamp(write.old_size, begin, end) - begin)},
          torn_write_->call.step};
}

}  // namespace heddle::runtime
