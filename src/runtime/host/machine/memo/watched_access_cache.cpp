#include "runtime/host/machine/memo/watched_access_cache.h"

#include <utility>

#include "runtime/host/machine/memo/native_rerun.h"

namespace heddle::runtime {
namespace {

constexpr size_t kMaxListsPerEntry = 16;

}  // namespace

const std::vector<WatchedAccess>* WatchedAccessCache::find_accesses(const SegmentEntry& entry) {
  std::vector<AccessList>& lists = get_lists(entry).lists;
  if (!lists.empty() && !lists.back().is_reusable) lists.pop_back();
  for (const AccessList& list : lists) {
    if (std::ranges::all_of(list.stack_words_by_slot,
                            [&](const auto& slot) { return is_in_memory(slot); })) {
      return &list.accesses;
    }
  }
  return nullptr;
}

const std::vector<WatchedAccess>& WatchedAccessCache::record_accesses(const SegmentEntry& entry) {
  std::vector<AccessList>& lists = get_lists(entry).lists;
  if (lists.size() == kMaxListsPerEntry) lists.erase(lists.begin());
  return lists.emplace_back(run_native_code(entry)).accesses;
}

WatchedAccessCache::EntryLists& WatchedAccessCache::get_lists(const SegmentEntry& entry) {
  const GranuleSet& watched = detector_.get_watched_granules();
  EntryLists& lists = lists_by_entry_[&entry];
  if (std::exchange(lists.watched_count, watched.size()) != watched.size()) {
    uint64_t count = 0;
    entry.accesses.for_each_access([&](const PageAccess& access) {
      count += watched.count_accessed_members({&access, 1});
    });
    if (std::exchange(lists.accessed_count, count) != count) lists.lists.clear();
  }
  return lists;
}

bool WatchedAccessCache::is_in_memory(const std::pair<const uint64_t, uint64_t>& slot_and_word) {
  const auto [slot, word] = slot_and_word;
  Word value = 0;
  return machine_.read_word(slot, sizeof word, value) && value == word;
}

WatchedAccessCache::AccessList WatchedAccessCache::run_native_code(const SegmentEntry& entry) {
  const uint64_t position = memory_.mark_position();
  AccessList list;
  detector_.divert_watched_accesses(std::bind_front(&AccessList::add_access, &list));
  rerun_native_code(entry, detector_.get_watched_granules(), memory_, collector_);
  detector_.divert_watched_accesses(nullptr);
  memory_.roll_back(position);
  // The other slots were written by the segment itself.
  std::erase_if(list.stack_words_by_slot, [&](const auto& slot) { return !is_in_memory(slot); });
  return list;
}

void WatchedAccessCache::AccessList::add_access(const WatchedAccess& access,
                                                const StackTable::KnownTrace& stack) {
  accesses.push_back(access);
  if (!stack.frame_pointers) {
    is_reusable = false;
    return;
  }
  for (const StackTable::FramePointer& pointer : *stack.frame_pointers) {
    if (!pointer.is_in_context()) stack_words_by_slot.try_emplace(pointer.location, pointer.value);
  }
  const StackTrace& trace = stack.trace;
  for (size_t frame = 1; frame < trace.addresses.size(); ++frame) {
    // A slot that the segment overwrites has its original value first.
    stack_words_by_slot.try_emplace(trace.stack_pointers[frame] - sizeof(uint64_t),
                                    trace.addresses[frame] + 1);
  }
}

}  // namespace heddle::runtime
