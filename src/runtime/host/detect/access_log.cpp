#include "runtime/host/detect/access_log.h"

#include "runtime/host/support/line.h"

namespace heddle::runtime {
namespace {

// A batch ends after one of this many segments, on average. Their hashes decide which, so that an
// additional segment changes only one batch.
constexpr uint64_t kMeanBatchSegmentCount = 16;
constexpr uint32_t kMaxBatchSize = 128;
constexpr size_t kItemPrefetchDistance = 8;
// Between most consecutive items of a thread.
constexpr uint32_t kMaxTimeIncrement = 4;
// From this many items on, the result for a range is worth a slot of the table.
constexpr uint32_t kMinCachedItemCount = 4;
// In the unit of get_filter_weight.
constexpr uint64_t kItemComparisonCost = 8;
constexpr uint64_t kPageComparisonCost = 4;
constexpr uint64_t kSignaturesPerCostUnit = 8;
constexpr uint64_t kWeightPerUnionCost = 2;
constexpr uint64_t kMinUnionCost = 128;
// The union of a batch pays if its weight is at most this times the pairs, with this many others.
constexpr uint64_t kWeightPerPair = 2;
constexpr size_t kMinUnionCandidateCount = 4;

const BulkAccesses kNoBulkAccesses;

// Calls visit(index) for the indexes below `count`, until that returns false, while the accesses of
// the next items are being fetched. get_item(index) returns an Item.
bool for_each_prefetched(size_t count, auto get_item, auto visit) {
  constexpr size_t kDistance = 4;
  constexpr int kStageCount = 3;
  const auto prefetch_item = [&](size_t index, int stage) {
    if (index < count) get_item(index).prefetch_stage(stage);
  };
  for (int stage = 0; stage < kStageCount; ++stage) {
    const size_t end = std::min(count, (kStageCount - stage) * kDistance);
    for (size_t index = 0; index < end; ++index) prefetch_item(index, stage);
  }
  for (size_t index = 0; index < count; ++index) {
    for (int stage = 0; stage < kStageCount; ++stage) {
      prefetch_item(index + (kStageCount - stage) * kDistance, stage);
    }
    if (!visit(index)) return false;
  }
  return true;
}

}  // namespace

inline const SegmentAccesses* AccessLog::Item::get_segment() const {
  return source.kind == Source::kSegment ? to_pointer<SegmentAccesses>(source.value) : nullptr;
}

[[gnu::always_inline]] inline AccessLog::IndividualAccesses
AccessLog::Item::get_individual_accesses() const {
  if (source.kind == Source::kWord) return {nullptr, 1, WordAccess(source.value).to_page_access()};
  if (source.kind == Source::kAccess) return {to_pointer<PageAccess>(source.value), 1};
  const std::span<const PageAccess> accesses =
      to_pointer<SegmentAccesses>(source.value)->individual;
  return {accesses.data(), accesses.size()};
}

inline const BulkAccesses& AccessLog::Item::get_bulk_accesses() const {
  return source.kind == Source::kSegment ? to_pointer<SegmentAccesses>(source.value)->bulk
                                         : kNoBulkAccesses;
}

// Calls visit(span of PageAccess).
void AccessLog::Item::for_each_part(auto visit) const {
  get_bulk_accesses().for_each_access([&](const PageAccess& access) { visit({&access, 1}); });
  const IndividualAccesses accesses = get_individual_accesses();
  visit({accesses.begin(), accesses.size});
}

void AccessLog::Item::add_to_union(ConflictingBytes& bytes) const {
  for_each_part([&](std::span<const PageAccess> accesses) {
    for (const PageAccess& access : accesses) bytes.add_access(access);
  });
}

bool AccessLog::Item::conflicts_with(const ConflictingBytes& bytes) const {
  for (const PageAccess& access : get_individual_accesses()) {
    if (bytes.conflicts_with(access)) return true;
  }
  return !get_bulk_accesses().regions.empty() && bytes.conflicts_with(get_bulk_accesses());
}

[[gnu::always_inline]] inline void AccessLog::Item::prefetch_stage(int stage) const {
  const SegmentAccesses* segment = get_segment();
  if (segment == nullptr) return;
  if (stage == 0) {
    prefetch_bytes(&segment->region_filter, 2 * kLineSize);
  } else if (stage == 1) {
    prefetch_bytes(segment->individual.data(), 2 * kLineSize);
    prefetch_bytes(segment->pages.data(), 1);
    if (!segment->bulk.regions.empty()) prefetch_bytes(segment->bulk.regions.data(), 1);
  } else if (!segment->individual.empty()) {
    prefetch_bytes(segment->individual.front().bytes.masks, 1);
  }
}

[[gnu::noinline]] void AccessLog::ThreadLog::advance_time(uint32_t time) {
  if (time + kMaxTimeIncrement > indexes_by_time.size()) {
    indexes_by_time.resize(2 * size_t{time} + kMaxTimeIncrement);
  }
  while (counts.last_time < time) indexes_by_time[counts.last_time++] = counts.item_count;
}

[[gnu::noinline]] void AccessLog::start_batch(ThreadId thread) {
  if (batch_.size != 0) close_batch();
  // The closed batch is compared with the present ends of the other threads' logs.
  if (closed_.size != 0 && closed_.thread != thread) check_closed_batch();
  const VectorClock& clock = happens_before_.get_clock(thread);
  has_unordered_sum_ &= batch_.thread == thread && batch_.clock.values == clock.values;
  batch_ = {thread, 0, clock};
  thread_limit_ = std::max(thread_limit_, thread + 1);
  ThreadLog& log = logs_[thread];
  const size_t size = undo_log_.modify(log.counts).item_count + 1 + kMaxBatchSize;
  if (size > log.items.size()) log.items.resize(2 * size);
}

[[gnu::always_inline]] inline AccessLog::Item& AccessLog::add_item(const Accessor& accessor,
                                                                   const ContentHash& hash,
                                                                   uint64_t weight) {
  const VectorClock& clock = happens_before_.get_clock(accessor.thread);
  if (batch_.size % kMaxBatchSize == 0 || batch_.thread != accessor.thread ||
      batch_.clock.values != clock.values) [[unlikely]] {
    start_batch(accessor.thread);
  }
  ThreadLog& log = logs_[accessor.thread];
  ThreadLog::Counts& counts = log.counts;
  if (accessor.time - counts.last_time <= kMaxTimeIncrement &&
      counts.last_time + kMaxTimeIncrement <= log.indexes_by_time.size()) [[likely]] {
    std::fill_n(&log.indexes_by_time[counts.last_time], kMaxTimeIncrement,
                uint32_t{counts.item_count});
    counts.last_time = accessor.time;
  } else {
    log.advance_time(accessor.time);
  }
  ++batch_.size;
  batch_.hash_sum = batch_.hash_sum + hash;
  batch_.weight += weight;
  counts.weight += weight;
  Item& item = log.items[++counts.item_count];
  __builtin_prefetch(&item + kItemPrefetchDistance, 1);
  item.hash_sum = accessor.is_alone ? (&item)[-1].hash_sum : (&item)[-1].hash_sum + hash;
  item.time = counts.last_time;
  item.fenced_write = accessor.fenced_write;
  return item;
}

void AccessLog::add_segment(const Accessor& accessor, const SegmentAccesses& accesses) {
  if (accesses.weight == 0) return;
  Item& item = add_item(accessor, accesses.hash, accesses.weight);
  item.signature = accesses.signature;
  item.source = {to_address(&accesses), Source::kSegment, accessor.is_alone ? 0U : 1U};
  batch_.last_segment = &accesses;
  if (accesses.hash.low % kMeanBatchSegmentCount == 0) close_batch();
}

void AccessLog::add_access(const Accessor& accessor, const PageAccess& access) {
  if (!is_read_or_write(access.kind) || (accessor.is_alone && thread_limit_ == 0)) return;
  Item& item = add_item(accessor, hash_access(access), get_filter_weight(access.bytes));
  item.signature = AccessSignature(access);
  item.source = {to_address(&(*undo_log_.allocate<PageAccess>() = access)), Source::kAccess,
                 accessor.is_alone ? 0U : 1U};
}

void AccessLog::add_access(const Accessor& accessor, WordAccess access) {
  if (accessor.is_alone && thread_limit_ == 0) return;
  SequenceHash hash;
  hash.add_word(access.get_bits());
  hash.add_word(0);
  const PageAccess page_access = access.to_page_access();
  Item& item = add_item(accessor, hash.get_value(), get_filter_weight({.lines = 1}));
  item.signature = AccessSignature(page_access);
  item.source = {access.get_bits(), Source::kWord, accessor.is_alone ? 0U : 1U};
}

// Calls visit(log, index of its last item that happens before the batch) for each other thread that
// has later items.
void AccessLog::for_each_unordered_range(const Batch& batch, auto visit) const {
  for (ThreadId other = 0; other < thread_limit_; ++other) {
    const ThreadLog& log = logs_[other];
    const uint32_t ordered_time = batch.clock.get_time(other);
    if (log.counts.last_time <= ordered_time || other == batch.thread) continue;
    visit(log, log.indexes_by_time[ordered_time]);
  }
}

[[gnu::noinline]] void AccessLog::close_batch() {
  const Batch batch = batch_;
  batch_.size = 0;
  if (!std::exchange(has_unordered_sum_, true)) {
    ContentHash sum{};
    for_each_unordered_range(batch, [&](const ThreadLog& log, uint32_t ordered_index) {
      sum = sum + log.items[log.counts.item_count].hash_sum - log.items[ordered_index].hash_sum;
    });
    unordered_sum_ = sum;
  }
  const ContentHash unordered_sum = unordered_sum_;
  if (unordered_sum == ContentHash{}) return;
  const ContentHash key = chain_hashes(batch.hash_sum, unordered_sum);
  // Unlike the table, the segment is in the CPU's cache.
  if (batch.last_segment != nullptr && batch.last_segment->passed_batch == key) return;
  passed_checks_.prefetch_result(key);
  if (closed_.size != 0) check_closed_batch();
  closed_ = {batch, logs_[batch.thread].counts.item_count + 1, unordered_sum, key};
}

void AccessLog::check_closed_batch() {
  const uint32_t size = std::exchange(closed_.size, 0);
  const ContentHash& unordered_sum = closed_.unordered_sum;
  const ContentHash& key = closed_.key;
  if (passed_checks_[key] != 0) {
    if (closed_.last_segment != nullptr) closed_.last_segment->passed_batch = key;
    return;
  }

  const auto batch = std::span(logs_[closed_.thread].items).subspan(closed_.end_index - size, size);
  const uint64_t failure_count = count_failures();
  if (unordered_.hash_sum != unordered_sum) unordered_ = {unordered_sum, 0, kMinUnionCost};
  if (passes_union(batch)) {
    passed_checks_[key] = 1;
    return;
  }
  const uint64_t earlier_cost = comparison_cost_;
  const bool is_compared = compare_with_ranges(batch);
  unordered_.comparison_cost += comparison_cost_ - earlier_cost;
  if (!is_compared) {
    unordered_.comparison_cost += closed_.weight;
    update_histories();
    for (const Item& item : batch) {
      const ObservationPoint observation_point{closed_.thread, item.time - 1, closed_.clock};
      item.for_each_part([&](std::span<const PageAccess> accesses) {
        histories_.check_accesses(observation_point, accesses);
      });
    }
  }
  if (count_failures() == failure_count) passed_checks_[key] = 1;
}

uint64_t AccessLog::count_failures() {
  std::erase_if(suspects_, std::cref(is_ignored_));
  return suspects_.size() + fenced_conflict_count_ + histories_.get_fenced_conflict_count();
}

void AccessLog::update_histories() {
  comparison_cost_ = 0;
  for (ThreadId thread = 0; thread < thread_limit_; ++thread) {
    ThreadLog& log = logs_[thread];
    if (log.copied.item_count == log.counts.item_count) continue;
    const Item* items = &log.items[log.copied.item_count + 1];
    const auto get_item = [&](size_t index) -> const Item& { return items[index]; };
    for_each_prefetched(log.counts.item_count - log.copied.item_count, get_item, [&](size_t index) {
      const Item& item = items[index];
      if (item.source.is_recorded == 0) return true;
      item.for_each_part([&](std::span<const PageAccess> accesses) {
        histories_.record_accesses({thread, item.time, false, item.fenced_write}, accesses);
      });
      return true;
    });
    undo_log_.modify(log.copied) = {log.counts.item_count, log.counts.weight};
  }
}

bool AccessLog::passes_union(std::span<const Item> batch) {
  if (!unordered_.has_union && !build_union()) return false;
  return for_each_prefetched(
      batch.size(), [&](size_t index) -> const Item& { return batch[index]; },
      [&](size_t index) { return !batch[index].conflicts_with(unordered_union_); });
}

// The union is built once the comparisons with the same accesses have cost as much.
bool AccessLog::build_union() {
  if (unordered_.comparison_cost < unordered_.next_union_cost) return false;
  uint64_t estimated_weight = 0;
  for_each_unordered_range(closed_, [&](const ThreadLog& log, uint32_t ordered_index) {
    const uint32_t count = log.counts.item_count;
    estimated_weight += log.counts.weight / count * (count - ordered_index);
  });
  unordered_.next_union_cost = estimated_weight / kWeightPerUnionCost;
  if (unordered_.comparison_cost < unordered_.next_union_cost) return false;

  // The weights do not count the pages of a run.
  uint64_t remaining_page_count = unordered_.comparison_cost / get_filter_weight({kAllBits});
  unordered_.next_union_cost = 2 * unordered_.comparison_cost;
  unordered_union_.clear();
  bool is_complete = true;
  for_each_unordered_range(closed_, [&](const ThreadLog& log, uint32_t ordered_index) {
    const Item* items = &log.items[ordered_index + 1];
    const auto get_item = [&](size_t index) -> const Item& { return items[index]; };
    const auto add_item = [&](size_t index) {
      for (const PageAccess& access : items[index].get_individual_accesses()) {
        if (access.page_count - 1 > remaining_page_count) return false;
        remaining_page_count -= access.page_count - 1;
      }
      if (items[index].source.is_recorded != 0) items[index].add_to_union(unordered_union_);
      return true;
    };
    is_complete = is_complete &&
                  for_each_prefetched(log.counts.item_count - ordered_index, get_item, add_item);
  });
  return unordered_.has_union = is_complete;
}

inline bool AccessLog::has_passed(const Range& range) {
  return range.end - range.begin >= kMinCachedItemCount && passed_checks_[range.key] != 0;
}

inline void AccessLog::record_passed_range(const Range& range) {
  if (range.end - range.begin >= kMinCachedItemCount) passed_checks_[range.key] = 1;
}

bool AccessLog::compare_with_ranges(std::span<const Item> batch) {
  uint64_t max_cost = closed_.weight;
  for (const ThreadLog& log : std::span(logs_).first(thread_limit_)) {
    max_cost += log.counts.weight - log.copied.weight;
  }
  // Each stage first computes its keys, so that their slots are fetched at the same time.
  ranges_.clear();
  blocks_.clear();
  for_each_unordered_range(closed_, [&](const ThreadLog& log, uint32_t ordered_index) {
    ranges_.push_back(make_range(log.items.data(), ordered_index + 1, log.counts.item_count + 1));
  });
  std::erase_if(ranges_, [&](const Range& range) { return has_passed(range); });
  if (ranges_.empty()) return true;
  for (const Range& range : ranges_) divide_range(range);
  comparison_cost_ += blocks_.size();
  std::erase_if(blocks_, [&](const Block& block) { return has_passed(block.range); });
  for (const Block& block : blocks_) {
    comparison_cost_ += (block.range.end - block.range.begin) / kSignaturesPerCostUnit;
  }
  if (comparison_cost_ > max_cost) return false;
  collect_candidates(batch);
  const uint64_t failure_count = count_failures();
  if (!compare_with_candidates(batch, max_cost)) return false;
  if (count_failures() != failure_count) return true;
  for (const Range& range : ranges_) record_passed_range(range);
  return true;
}

void AccessLog::collect_candidates(std::span<const Item> batch) {
  AccessSignature signature;
  for (const Item& item : batch) signature.add_signature(item.signature);
  const AccessSignature conflicts = signature.get_conflicts();
  candidates_.clear();
  for (auto& [range, candidate_end] : blocks_) {
    for (const Item& item : std::span(range.items + range.begin, range.items + range.end)) {
      if (item.signature.intersects(conflicts) && item.source.is_recorded != 0)
        candidates_.push_back(&item);
    }
    candidate_end = candidates_.size();
  }
}

bool AccessLog::compare_with_candidates(std::span<const Item> batch, uint64_t max_cost) {
  const auto has_run = [](const Item& item) {
    const IndividualAccesses accesses = item.get_individual_accesses();
    return std::ranges::any_of(accesses,
                               [](const PageAccess& access) { return access.page_count != 1; });
  };
  const bool uses_union = candidates_.size() * batch.size() * kWeightPerPair >= closed_.weight &&
                          candidates_.size() >= kMinUnionCandidateCount &&
                          std::ranges::none_of(batch, has_run);
  if (uses_union) {
    batch_union_.clear();
    for (const Item& item : batch) item.add_to_union(batch_union_);
  }
  auto block = blocks_.begin();
  uint64_t failure_count = count_failures();
  // Remembers the blocks that end before the candidate with `index`.
  const auto finish_blocks = [&](size_t index) {
    for (; block != blocks_.end() && block->candidate_end <= index; ++block) {
      const uint64_t earlier_count = std::exchange(failure_count, count_failures());
      if (failure_count == earlier_count) record_passed_range(block->range);
    }
  };
  const auto get_item = [&](size_t index) -> const Item& { return *candidates_[index]; };
  const bool is_complete = for_each_prefetched(candidates_.size(), get_item, [&](size_t index) {
    finish_blocks(index);
    const Item& earlier = get_item(index);
    comparison_cost_ += kPageComparisonCost;
    if (uses_union && !earlier.conflicts_with(batch_union_)) return comparison_cost_ <= max_cost;
    const AccessSignature conflicts = earlier.signature.get_conflicts();
    for (const Item& item : batch) {
      if (item.signature.intersects(conflicts)) compare_items(item, earlier);
    }
    return comparison_cost_ <= max_cost;
  });
  if (is_complete) finish_blocks(candidates_.size());
  return is_complete;
}

inline AccessLog::Range AccessLog::make_range(const Item* items, uint32_t begin,
                                              uint32_t end) const {
  if (end - begin < kMinCachedItemCount) return {items, begin, end};
  const ContentHash key =
      chain_hashes(closed_.hash_sum, items[end - 1].hash_sum - items[begin - 1].hash_sum);
  passed_checks_.prefetch_result(key);
  return {items, begin, end, key};
}

// The blocks end at multiples of their sizes, so that similar ranges share most results.
void AccessLog::divide_range(const Range& range) {
  for (uint32_t begin = range.begin, end = 0; begin < range.end; begin = end) {
    const uint32_t size = std::min(begin & -begin, std::bit_floor(range.end - begin));
    end = std::min<uint32_t>(range.end, align_up(begin + size, kMinCachedItemCount));
    blocks_.push_back({make_range(range.items, begin, end)});
  }
}

void AccessLog::compare_items(const Item& item, const Item& earlier) {
  const SegmentAccesses* segment = item.get_segment();
  const SegmentAccesses* earlier_segment = earlier.get_segment();
  comparison_cost_ += kPageComparisonCost;
  if (segment != nullptr &&
      !(earlier_segment != nullptr
            ? segment->may_conflict(*earlier_segment)
            : segment->may_conflict(*earlier.get_individual_accesses().begin()))) {
    return;
  }
  const size_t suspect_count = suspects_.size();
  for (const PageAccess& access : item.get_individual_accesses()) {
    if (earlier_segment != nullptr && !earlier_segment->may_conflict(access)) continue;
    comparison_cost_ += kPageComparisonCost;
    for (const PageAccess& other : earlier.get_individual_accesses()) compare_access(access, other);
    compare_access(access, earlier.get_bulk_accesses());
  }
  if (const BulkAccesses& bulk = item.get_bulk_accesses(); !bulk.regions.empty()) {
    for (const PageAccess& other : earlier.get_individual_accesses()) {
      if (segment->may_conflict(other)) compare_access(other, bulk);
    }
    compare_bulk_accesses(bulk, earlier.get_bulk_accesses());
  }
  // An operation has the time of the segment before it, which it does not precede.
  if (suspects_.size() != suspect_count &&
      happens_before_.has_observed({closed_.thread, item.time - 1, closed_.clock},
                                   earlier.fenced_write)) {
    suspects_.resize(suspect_count);
    ++fenced_conflict_count_;
  }
}

inline void AccessLog::compare_access(const PageAccess& access, const PageAccess& other) {
  const PageRange pages{std::max<uint64_t>(access.page, other.page),
                        std::min(access.get_pages().end, other.get_pages().end)};
  if (pages.begin < pages.end && is_read_or_write(access.kind) && is_read_or_write(other.kind) &&
      are_conflicting(access.kind, other.kind) && access.bytes.intersects(other.bytes)) {
    suspects_.push_back({pages, get_granules(access.bytes) & get_granules(other.bytes)});
  }
}

void AccessLog::compare_access(const PageAccess& access, const BulkAccesses& others) {
  for (const auto& other : others.regions) {
    const uint64_t pages = get_pages_in_region(access.get_pages(), other->get_region());
    for (AccessKind kind : {AccessKind::kRead, AccessKind::kWrite}) {
      for_each_page(other->get_region(), pages & other->get_pages(kind), [&](uint64_t page) {
        compare_access(access, {page, kind, other->get_bytes(kind, page)});
      });
    }
  }
}

void AccessLog::compare_bulk_accesses(const BulkAccesses& left, const BulkAccesses& right) {
  // With more common pages, the result is worth a slot of the table.
  constexpr int kMaxComparedPageCount = 4;
  auto other = right.regions.begin();
  for (const auto& own : left.regions) {
    const uint64_t region = own->get_region();
    while (other != right.regions.end() && (*other)->get_region() < region) ++other;
    if (other == right.regions.end()) break;
    if ((*other)->get_region() != region) continue;
    const uint64_t pages = (own->get_pages(AccessKind::kWrite) & (*other)->get_all_pages()) |
                           (own->get_all_pages() & (*other)->get_pages(AccessKind::kWrite));
    const bool is_cached = std::popcount(pages) > kMaxComparedPageCount;
    const ContentHash key = own->get_hash() + (*other)->get_hash();
    if (is_cached && passed_checks_[key] != 0) continue;
    const size_t suspect_count = suspects_.size();
    comparison_cost_ += kItemComparisonCost * std::popcount(pages);
    for_each_page(region, pages, [&](uint64_t page) {
      for (AccessKind kind : {AccessKind::kRead, AccessKind::kWrite}) {
        for (AccessKind other_kind : {AccessKind::kRead, AccessKind::kWrite}) {
          compare_access({page, kind, own->get_bytes(kind, page)},
                         {page, other_kind, (*other)->get_bytes(other_kind, page)});
        }
      }
    });
    if (is_cached && suspects_.size() == suspect_count) passed_checks_[key] = 1;
  }
}

}  // namespace heddle::runtime
