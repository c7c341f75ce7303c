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
  for_each_region(pages, [&](uint64_t region, uint64_t mask) {
    uint64_t& word = freed_pages_.get_members(region);
    undo_log_.modify(word) = is_freed ? word | mask : word & ~mask;
  });
}

void RaceFilter::add_run(const Accessor& accessor, const PageAccess& access) {
  const PageRange pages = access.get_pages();
  freed_pages_.for_each_member(pages, [&](uint64_t page) {
    suspects_.push_back({{page, page + 1}});
  });
  if (bulk_thread_limit_ != 0) check_run_against_bulk(accessor.thread, access);
  pages_with_records_.for_each_member(pages,
                                      [&](uint64_t page) { check_page(accessor, page, access); });
  if (!accessor.is_alone) runs_.add_run(accessor.thread, accessor.time, access.kind, pages);
}

void RaceFilter::add_page_access(const Accessor& accessor, uint64_t page,
                                 const PageAccess& access) {
  RegionRecord& region = regions_[get_region(page)];
  if ((region.bulk.pages & get_page_bit(page)) != 0 &&
      records_[page].log_size != region.bulk.log_size) {
    update_histories(page);
    update_freed_bytes(page);
  }
  if (access.kind == AccessKind::kUseAfterFree) {
    suspects_.push_back({{page, page + 1}});
  } else if (freed_pages_.contains(page)) {
    suspects_.push_back({{page, page + 1}, get_granules(access.bytes)});
  } else if (access.kind == AccessKind::kAllocate || access.kind == AccessKind::kFree) {
    pages_with_records_.insert(page);
    set_freed(page, access.bytes, access.kind == AccessKind::kFree);
  } else {
    if (pages_with_records_.contains(page)) check_page(accessor, page, access);
    if (accessor.is_alone) return;
    pages_with_records_.insert(page);
    append_entry(records_[page], accessor, access);
    add_page(region.individual.accessed, page);
    if (are_conflicting(access.kind, AccessKind::kRead)) add_page(region.individual.written, page);
  }
}

void RaceFilter::check_page(const Accessor& accessor, uint64_t page, const PageAccess& access) {
  const PageRecord& record = records_[page];
  Granules suspects = find_conflicts(record, accessor.thread, access);
  if (record.heap.freed != nullptr && !accessor.ignores_freed_bytes)
    suspects |= record.heap.freed->find_common_granules(access.bytes);
  if (suspects.any()) suspects_.push_back({{page, page + 1}, suspects});
}

Granules RaceFilter::find_granules_with_history(uint64_t page) const {
  if (freed_pages_.contains(page) || runs_.contains(page)) return kAllGranules;
  const PageRecord& record = records_[page];
  Granules granules = record.heap.freed != nullptr
                          ? record.heap.freed->find_common_granules({kAllBits})
                          : Granules{};
  for (const HistoryList& list : record.histories) {
    for (const History& history : list.get_histories()) {
      for (const auto* entry = history.newest; entry != nullptr; entry = entry->older) {
        granules |= get_granules(entry->bytes);
      }
    }
  }
  return granules;
}

void RaceFilter::set_freed(uint64_t page, const ByteSet& bytes, bool is_freed) {
  RegionRecord& region = regions_[get_region(page)];
  region.pages_with_frees |= get_page_bit(page);
  if (undo_log_.is_logging()) add_page(region.individual.with_heap_events, page);
  FreedBytes*& freed = records_[page].heap.freed;
  if (freed == nullptr) *(undo_log_.modify(freed) = undo_log_.allocate<FreedBytes>()) = {};
  bytes.for_each_line([&](uint64_t line, uint64_t mask) {
    const uint64_t updated = is_freed ? freed->masks[line] | mask : freed->masks[line] & ~mask;
    if (updated != freed->masks[line]) undo_log_.modify(freed->masks[line]) = updated;
  });
}

Granules RaceFilter::find_conflicts(const PageRecord& record, ThreadId thread,
                                    const PageAccess& access) const {
  const Outline outline = Outline::enclose_bytes(access.bytes);
  Granules conflicts;
  for (size_t kind = 0; kind < kRecordedKindCount; ++kind) {
    const HistoryList& list = record.histories[kind];
    if (!list.outline.intersects(outline) ||
        !are_conflicting(static_cast<AccessKind>(kind), access.kind)) {
      continue;
    }
    for (const History& history : list.get_histories()) {
      if (!history.outline.intersects(outline) ||
          happens_before_.is_ordered(history.thread, history.newest_time, thread)) {
        continue;
      }
      for (const HistoryEntry* entry = history.newest;
           entry != nullptr && !happens_before_.is_ordered(history.thread, entry->time, thread);
           entry = entry->older) {
        if (entry->bytes.intersects(access.bytes) &&
            !happens_before_.has_observed(thread, entry->fenced_write)) {
          conflicts |= get_granules(entry->bytes) & get_granules(access.bytes);
        }
      }
    }
  }
  return conflicts;
}

void RaceFilter::append_entry(PageRecord& record, const Accessor& accessor,
                              const PageAccess& access) {
  HistoryList& list = record.histories[static_cast<size_t>(access.kind)];
  const Outline outline = Outline::enclose_bytes(access.bytes);
  if (const Outline joined = list.outline | outline; joined != list.outline)
    undo_log_.modify(list.outline) = joined;

  History* history = list.elements;
  while (history != list.elements + list.size && history->thread != accessor.thread) ++history;
  if (history == list.elements + list.size) {
    undo_log_.modify(list);
    if (std::popcount(list.size) <= 1) {
      History* elements = undo_log_.allocate<History>(std::bit_ceil(list.size + 1));
      for (uint64_t index = 0; index < list.size; ++index) elements[index] = list.elements[index];
      list.elements = elements;
    }
    history = &list.elements[list.size++];
    *history = {.thread = accessor.thread};
  } else {
    undo_log_.modify(*history);
  }

  // An access that races with an older entry also races with a newer one for the same bytes.
  const HistoryEntry* older = history->newest;
  if (older != nullptr && access.bytes.contains(older->bytes)) older = older->older;
  HistoryEntry* entry = undo_log_.allocate<HistoryEntry>();
  *entry = {access.bytes, accessor.time, accessor.fenced_write, older};
  *history = {history->outline | outline, entry, accessor.thread, accessor.time};
}

}  // namespace heddle::runtime
