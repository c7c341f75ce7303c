#include "runtime/host/machine/memo/watched_access_cache.h"

#include <utility>

#include "runtime/host/machine/memo/native_rerun.h"

namespace heddle::runtime {
namespace {

constexpr size_t kMaxListsPerEntry = 16;

}  // namespace

const std::vector<WatchedAccess>* WatchedAccessCache::find_accesses(const SegmentEntry& entry) {
  std::vector<AccessList>& lists = lists_by_entry_[&entry];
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
  std::vector<AccessList>& lists = lists_by_entry_[&entry];
  if (lists.size() == kMaxListsPerEntry) lists.erase(lists.begin());
  return lists.emplace_back(run_native_code(entry)).accesses;
}

void WatchedAccessCache::count_accessed_granules(const SegmentEntry& entry) {
  const auto has_watched_page = [&](RegionPages part) {
    return watched_granules_.has_page(part.region, part.pages);
  };
  uint32_t count = 0;
  if (std::ranges::any_of(entry.accesses.pages, has_watched_page)) {
    entry.accesses.for_each_access([&](const PageAccess& access) {
      count += watched_granules_.count_accessed_members({&access, 1});
    });
  }
  if (count != entry.watch.accessed_count) lists_by_entry_.erase(&entry);
  entry.watch = {static_cast<uint32_t>(watched_granules_.size()), count};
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
