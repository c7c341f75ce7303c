#include "runtime/host/detect/race_filter.h"

namespace heddle::runtime {

void RaceFilter::add_accesses(const Accessor& accessor, std::span<const PageAccess> accesses) {
  // Where accesses of `gap_kind` are known not to race with a run.
  PageRange gap;
  AccessKind gap_kind = AccessKind::kRead;
  for (const PageAccess& access : accesses) {
    const PageRange pages = access.get_pages();
    const bool is_recorded = static_cast<size_t>(access.kind) < kRecordedKindCount;
    const bool is_run = is_recorded && access.page_count > 1;
    const bool is_in_gap =
        access.kind == gap_kind && gap.contains(pages.begin) && pages.end <= gap.end;
    if (is_recorded && !is_in_gap && (is_run || runs_.may_contain(access.page))) {
      const size_t suspect_count = suspects_.size();
      gap = runs_.find_conflicts(accessor.thread, gap_kind = access.kind, pages, suspects_);
      for (PageGranules& suspect : std::span(suspects_).subspan(suspect_count)) {
        suspect.granules = get_granules(access.bytes);
      }
    }
    if (is_run) {
      add_run(accessor, access);
    } else {
      for (uint64_t page = pages.begin; page < pages.end; ++page)
        add_page_access(accessor, page, access);
    }
  }
}

void RaceFilter::set_pages_freed(PageRange pages, bool is_freed) {
  freed_pages_.for_each_word(pages, [&](uint64_t& word, uint64_t mask, uint64_t /*first_page*/) {
    undo_log_.modify(word) = is_freed ? word | mask : word & ~mask;
  });
}

void RaceFilter::add_run(const Accessor& accessor, const PageAccess& access) {
  const PageRange pages = access.get_pages();
  freed_pages_.for_each_member(pages, [&](uint64_t page) {
    suspects_.push_back({{page, page + 1}});
  });
  pages_with_records_.for_each_member(
      pages, [&](uint64_t page) { check_page(accessor.thread, page, access); });
  if (!accessor.is_alone) runs_.add_run(accessor.thread, accessor.time, access.kind, pages);
}

void RaceFilter::add_page_access(const Accessor& accessor, uint64_t page,
                                 const PageAccess& access) {
  if (access.kind == AccessKind::kUseAfterFree) {
    suspects_.push_back({{page, page + 1}});
  } else if (freed_pages_.contains(page)) {
    suspects_.push_back({{page, page + 1}, get_granules(access.bytes)});
  } else if (access.kind == AccessKind::kAllocate || access.kind == AccessKind::kFree) {
    pages_with_records_.insert(page);
    set_freed(records_[page], access.bytes, access.kind == AccessKind::kFree);
  } else {
    if (pages_with_records_.contains(page)) check_page(accessor.thread, page, access);
    if (accessor.is_alone) return;
    pages_with_records_.insert(page);
    append_entry(records_[page], accessor, access);
  }
}

void RaceFilter::check_page(ThreadId thread, uint64_t page, const PageAccess& access) {
  const PageRecord& record = records_[page];
  Granules suspects = find_conflicts(record, thread, access);
  if (record.freed != nullptr) suspects |= record.freed->find_common_granules(access.bytes);
  if (suspects.any()) suspects_.push_back({{page, page + 1}, suspects});
}

Granules RaceFilter::find_granules_with_history(uint64_t page) const {
  if (freed_pages_.contains(page) || runs_.contains(page)) return kAllGranules;
  const PageRecord& record = records_[page];
  Granules granules =
      record.freed != nullptr ? record.freed->find_common_granules({kAllBits}) : Granules{};
  for (const History* history = record.histories; history != nullptr; history = history->next) {
    for (const auto* entry = history->entries.newest; entry != nullptr; entry = entry->older) {
      granules |= get_granules(entry->bytes);
    }
  }
  return granules;
}

Granules RaceFilter::FreedBytes::find_common_granules(const ByteSet& bytes) const {
  Granules granules;
  for_each_bit(lines & bytes.lines, [&](uint64_t line) {
    const uint64_t common = masks[line] & bytes.get_mask(line);
    if (common != 0) granules |= get_granules({uint64_t{1} << line, &common});
  });
  return granules;
}

void RaceFilter::set_freed(PageRecord& record, const ByteSet& bytes, bool is_freed) {
  if (record.freed == nullptr) record.freed = new FreedBytes{};
  FreedBytes& freed = *record.freed;
  undo_log_.modify(freed.lines);
  for_each_bit(bytes.lines, [&](uint64_t line) {
    const uint64_t mask = bytes.get_mask(line);
    const uint64_t updated = is_freed ? freed.masks[line] | mask : freed.masks[line] & ~mask;
    if (updated == freed.masks[line]) return;
    undo_log_.modify(freed.masks[line]) = updated;
    freed.lines = (freed.lines & ~(uint64_t{1} << line)) | uint64_t{updated != 0} << line;
  });
}

Granules RaceFilter::find_conflicts(const PageRecord& record, ThreadId thread,
                                    const PageAccess& access) const {
  uint64_t conflicting_lines = 0;
  for (size_t kind = 0; kind < kRecordedKindCount; ++kind) {
    if (are_conflicting(static_cast<AccessKind>(kind), access.kind)) {
      conflicting_lines |= record.lines[kind];
    }
  }
  if ((conflicting_lines & access.bytes.lines) == 0) return {};
  Granules conflicts;
  for (const History* history = record.histories; history != nullptr; history = history->next) {
    if ((history->entries.lines & access.bytes.lines) == 0 ||
        !are_conflicting(history->kind, access.kind)) {
      continue;
    }
    for (const HistoryEntry* entry = history->entries.newest;
         entry != nullptr && !happens_before_.is_ordered(history->thread, entry->time, thread);
         entry = entry->older) {
      if (entry->bytes.intersects(access.bytes) &&
          !happens_before_.has_observed(thread, entry->fenced_write)) {
        conflicts |= get_granules(entry->bytes) & get_granules(access.bytes);
      }
    }
  }
  return conflicts;
}

void RaceFilter::append_entry(PageRecord& record, const Accessor& accessor,
                              const PageAccess& access) {
  uint64_t& page_lines = record.lines[static_cast<size_t>(access.kind)];
  if ((access.bytes.lines & ~page_lines) != 0) undo_log_.modify(page_lines) |= access.bytes.lines;

  // Each node of the list is a cache miss, so a thread's first access does not search it.
  const uint64_t own_bit = uint64_t{1} << accessor.thread % 64;
  const uint64_t thread_bits = record.histories != nullptr ? record.histories->thread_bits : 0;
  History* history = (thread_bits & own_bit) != 0 ? record.histories : nullptr;
  while (history != nullptr &&
         (history->thread != accessor.thread || history->kind != access.kind)) {
    history = history->next;
  }
  if (history == nullptr) {
    history = undo_log_.allocate<History>();
    *history = {{}, accessor.thread, access.kind, thread_bits | own_bit, record.histories};
    undo_log_.modify(record.histories) = history;
  } else {
    undo_log_.modify(history->entries);
  }

  // An access that races with an older entry also races with a newer one for the same bytes.
  const HistoryEntry* older = history->entries.newest;
  if (older != nullptr && access.bytes.contains(older->bytes)) older = older->older;
  HistoryEntry* entry = undo_log_.allocate<HistoryEntry>();
  *entry = {access.bytes, accessor.time, accessor.fenced_write, older};
  history->entries = {history->entries.lines | access.bytes.lines, entry};
}

}  // namespace heddle::runtime
