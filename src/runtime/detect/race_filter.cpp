#include "runtime/detect/race_filter.h"

namespace heddle::runtime {
namespace {

constexpr std::array<uint64_t, 4> kWholePageFreed{kAllBits, kAllBits, kAllBits, kAllBits};

// Returns a bit for each 16 bytes of the page that have a byte in `bytes`.
std::array<uint64_t, 4> get_granules(const ByteSet& bytes) {
  if (bytes.is_whole_page()) return kWholePageFreed;
  std::array<uint64_t, 4> granules{};
  for_each_bit(bytes.lines, [&](uint64_t line) {
    constexpr uint64_t kHighBits = 0x8000'8000'8000'8000;
    const uint64_t mask = bytes.get_mask(line);
    const uint64_t is_nonzero = mask | ((mask & ~kHighBits) + ~kHighBits);
    granules[line / 16] |= __builtin_ia32_pext_di(is_nonzero, kHighBits) << (line % 16 * 4);
  });
  return granules;
}

}  // namespace

bool RaceFilter::add_access(const Accessor& accessor, const PageAccess& access) {
  if (access.kind == AccessKind::kUseAfterFree) return true;
  PageRecord& record = records_[access.page];
  if (access.kind == AccessKind::kAllocate || access.kind == AccessKind::kFree) {
    set_freed(record, access.bytes, access.kind == AccessKind::kFree);
    return false;
  }
  bool is_suspect = has_conflict(record, accessor.thread, access);
  if (record.freed != nullptr) {
    const FreedBits granules = get_granules(access.bytes);
    for (size_t index = 0; index < granules.size(); ++index) {
      is_suspect |= (granules[index] & (*record.freed)[index]) != 0;
    }
  }
  if (!accessor.is_alone) append_entry(record, accessor, access);
  return is_suspect;
}

void RaceFilter::set_freed(PageRecord& record, const ByteSet& bytes, bool is_freed) {
  if (bytes.is_whole_page()) {
    undo_log_.modify(record.freed) = is_freed ? &kWholePageFreed : nullptr;
    return;
  }
  FreedBits* updated = undo_log_.allocate<FreedBits>();
  const FreedBits granules = get_granules(bytes);
  for (size_t index = 0; index < granules.size(); ++index) {
    const uint64_t previous = record.freed != nullptr ? (*record.freed)[index] : 0;
    (*updated)[index] = is_freed ? previous | granules[index] : previous & ~granules[index];
  }
  undo_log_.modify(record.freed) = updated;
}

bool RaceFilter::has_conflict(const PageRecord& record, ThreadId thread,
                              const PageAccess& access) const {
  uint64_t conflicting_lines = 0;
  for (size_t kind = 0; kind < kRecordedKindCount; ++kind) {
    if (are_conflicting(static_cast<AccessKind>(kind), access.kind)) {
      conflicting_lines |= record.lines[kind];
    }
  }
  if ((conflicting_lines & access.bytes.lines) == 0) return false;
  for (const History* history = record.histories; history != nullptr; history = history->next) {
    if ((history->entries.lines & access.bytes.lines) == 0 ||
        !are_conflicting(history->kind, access.kind)) {
      continue;
    }
    for (const HistoryEntry* entry = history->entries.newest;
         entry != nullptr && !happens_before_.is_ordered(history->thread, entry->time, thread);
         entry = entry->older) {
      if (entry->bytes.intersects(access.bytes)) return true;
    }
  }
  return false;
}

void RaceFilter::append_entry(PageRecord& record, const Accessor& accessor,
                              const PageAccess& access) {
  uint64_t& page_lines = record.lines[static_cast<size_t>(access.kind)];
  if ((access.bytes.lines & ~page_lines) != 0) undo_log_.modify(page_lines) |= access.bytes.lines;

  History* history = record.histories;
  while (history != nullptr &&
         (history->thread != accessor.thread || history->kind != access.kind)) {
    history = history->next;
  }
  if (history == nullptr) {
    history = undo_log_.allocate<History>();
    *history = {{}, accessor.thread, access.kind, record.histories};
    undo_log_.modify(record.histories) = history;
  } else {
    undo_log_.modify(history->entries);
  }

  // An access that races with an older entry also races with a newer one for the same bytes. Times
  // must not decrease along the list; a later time only makes the filter more conservative.
  const HistoryEntry* older = history->entries.newest;
  const uint64_t time =
      older != nullptr && older->time > accessor.time ? older->time : accessor.time;
  if (older != nullptr && access.bytes.contains(older->bytes)) older = older->older;
  HistoryEntry* entry = undo_log_.allocate<HistoryEntry>();
  *entry = {access.bytes, time, older};
  history->entries = {history->entries.lines | access.bytes.lines, entry};
}

}  // namespace heddle::runtime
