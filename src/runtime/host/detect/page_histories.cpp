#include "runtime/host/detect/page_histories.h"

namespace heddle::runtime {

void PageHistories::check_accesses(const ObservationPoint& observation_point,
                                   std::span<const PageAccess> accesses) {
  // Where accesses of `gap_kind` are known not to race with a run.
  PageRange gap;
  AccessKind gap_kind = AccessKind::kRead;
  for (const PageAccess& access : accesses) {
    if (!is_read_or_write(access.kind)) continue;
    const PageRange pages = access.get_pages();
    const bool is_in_gap =
        access.kind == gap_kind && gap.contains(pages.begin) && pages.end <= gap.end;
    if (!is_in_gap && (access.page_count > 1 || runs_.may_contain(access.page))) {
      const size_t suspect_count = suspects_.size();
      gap = runs_.find_conflicts(observation_point, gap_kind = access.kind, pages, suspects_);
      for (PageGranules& suspect : std::span(suspects_).subspan(suspect_count)) {
        suspect.granules = get_granules(access.bytes);
      }
    }
    pages_with_records_.for_each_member(
        pages, [&](uint64_t page) { check_page(observation_point, page, access); });
  }
}

void PageHistories::record_accesses(const Accessor& accessor,
                                    std::span<const PageAccess> accesses) {
  for (const PageAccess& access : accesses) {
    if (!is_read_or_write(access.kind)) continue;
    if (access.page_count > 1) {
      runs_.add_run(accessor.thread, accessor.time, access.kind, access.get_pages());
    } else {
      pages_with_records_.insert(access.page);
      append_entry(records_[access.page], accessor, access);
    }
  }
}

Granules PageHistories::find_accessed_granules(uint64_t page) const {
  if (runs_.contains(page)) return kAllGranules;
  Granules granules;
  for (const HistoryList& list : records_[page]) {
    for (const History& history : list.get_histories()) {
      for (const auto* entry = history.newest; entry != nullptr; entry = entry->older) {
        granules |= get_granules(entry->bytes);
      }
    }
  }
  return granules;
}

void PageHistories::check_page(const ObservationPoint& observation_point, uint64_t page,
                               const PageAccess& access) {
  const PageRecord& record = records_[page];
  const Outline outline = Outline::enclose_bytes(access.bytes);
  Granules conflicts;
  for (size_t kind = 0; kind < kRecordedKindCount; ++kind) {
    const HistoryList& list = record[kind];
    if (!list.outline.intersects(outline) ||
        !are_conflicting(static_cast<AccessKind>(kind), access.kind)) {
      continue;
    }
    for (const History& history : list.get_histories()) {
      if (!history.outline.intersects(outline) ||
          observation_point.is_after(history.thread, history.newest_time)) {
        continue;
      }
      for (const HistoryEntry* entry = history.newest;
           entry != nullptr && !observation_point.is_after(history.thread, entry->time);
           entry = entry->older) {
        if (!entry->bytes.intersects(access.bytes)) continue;
        if (happens_before_.has_observed(observation_point, entry->fenced_write)) {
          ++fenced_conflict_count_;
        } else {
          conflicts |= get_granules(entry->bytes) & get_granules(access.bytes);
          // Otherwise each step of a long accepted race would walk all earlier ones.
          if (conflicts == get_granules(access.bytes)) break;
        }
      }
    }
  }
  if (conflicts.any()) suspects_.push_back({{page, page + 1}, conflicts});
}

void PageHistories::append_entry(PageRecord& record, const Accessor& accessor,
                                 const PageAccess& access) {
  HistoryList& list = record[static_cast<size_t>(access.kind)];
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
  HistoryEntry* entry = nullptr;
  HistoryEntry* older = history->newest;
  if (older != nullptr && access.bytes.contains(older->bytes)) {
    // Otherwise a long loop would take more memory with each step.
    if (undo_log_.is_new_allocation(older)) entry = older;
    older = older->older;
  }
  if (entry == nullptr) entry = undo_log_.allocate<HistoryEntry>();
  *entry = {access.bytes, accessor.time, accessor.fenced_write, older};
  *history = {history->outline | outline, entry, accessor.thread, accessor.time};
}

}  // namespace heddle::runtime
