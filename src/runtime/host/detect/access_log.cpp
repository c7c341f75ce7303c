#include "runtime/host/detect/access_log.h"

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
constexpr uint32_t kMinRememberedItemCount = 4;
// In the unit of get_filter_weight.
constexpr uint64_t kItemComparisonCost = 8;
constexpr uint64_t kPageComparisonCost = 4;
constexpr uint64_t kSignaturesPerCostUnit = 8;
constexpr uint64_t kWeightPerUnionCost = 2;
constexpr uint64_t kMinUnionCost = 128;

const BulkAccesses kNoBulkAccesses;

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
      const Viewpoint viewpoint{closed_.thread, item.time - 1, closed_.clock};
      item.for_each_part([&](std::span<const PageAccess> accesses) {
        histories_.check_accesses(viewpoint, accesses);
      });
    }
  }
  if (count_failures() == failure_count) passed_checks_[key] = 1;
}

uint64_t AccessLog::count_failures() {
  std::erase_if(suspects_, std::cref(is_ignored_));
  return suspects_.size() + excused_count_ + histories_.get_excused_count();
}

void AccessLog::update_histories() {
  comparison_cost_ = 0;
  for (ThreadId thread = 0; thread < thread_limit_; ++thread) {
    ThreadLog& log = logs_[thread];
    if (log.copied.item_count == log.counts.item_count) continue;
    for (uint64_t index = log.copied.item_count + 1; index <= log.counts.item_count; ++index) {
      const Item& item = log.items[index];
      if (item.source.is_recorded == 0) continue;
      item.for_each_part([&](std::span<const PageAccess> accesses) {
        histories_.record_accesses({thread, item.time, false, item.fenced_write}, accesses);
      });
    }
    undo_log_.modify(log.copied) = {log.counts.item_count, log.counts.weight};
  }
}

bool AccessLog::passes_union(std::span<const Item> batch) {
  if (!unordered_.has_union && !build_union()) return false;
  bool has_conflict = false;
  for (const Item& item : batch) {
    for (const PageAccess& access : item.get_individual_accesses()) {
      has_conflict |= conflicts_with_union(access);
    }
    for (const auto& region : item.get_bulk_accesses().regions) {
      uint64_t pages = 0;
      for (const SparseByteSet& bytes : unions_) pages |= bytes.get_pages(region->get_region());
      for (AccessKind kind : {AccessKind::kRead, AccessKind::kWrite}) {
        for_each_page(region->get_region(), pages & region->get_pages(kind), [&](uint64_t page) {
          has_conflict |= conflicts_with_union({page, kind, region->get_bytes(kind, page)});
        });
      }
    }
  }
  return !has_conflict;
}

// The union is built once the comparisons with the same accesses have cost as much.
bool AccessLog::build_union() {
  if (unordered_.comparison_cost < unordered_.next_union_cost) return false;
  const auto for_each_item = [&](auto visit) {
    for_each_unordered_range(closed_, [&](const ThreadLog& log, uint32_t index) {
      while (index != log.counts.item_count && visit(log.items[++index])) continue;
    });
  };
  uint64_t cost = 0;
  for_each_item([&](const Item& item) {
    cost += item.get_segment() != nullptr
                ? item.get_segment()->weight
                : get_filter_weight(item.get_individual_accesses().begin()->bytes);
    for (const PageAccess& access : item.get_individual_accesses()) {
      cost += (access.page_count - 1) * get_filter_weight(access.bytes);
    }
    return cost / kWeightPerUnionCost <= unordered_.comparison_cost;
  });
  if (cost / kWeightPerUnionCost > unordered_.comparison_cost) {
    unordered_.next_union_cost = 2 * unordered_.comparison_cost;
    return false;
  }
  for (SparseByteSet& bytes : unions_) bytes.clear();
  for_each_item([&](const Item& item) {
    if (item.source.is_recorded == 0) return true;
    item.for_each_part([&](std::span<const PageAccess> accesses) {
      for (const PageAccess& access : accesses) {
        if (!is_read_or_write(access.kind)) continue;
        for (uint64_t page = access.page; page < access.get_pages().end; ++page) {
          unions_[static_cast<size_t>(access.kind)].insert(page, access.bytes);
        }
      }
    });
    return true;
  });
  return unordered_.has_union = true;
}

bool AccessLog::conflicts_with_union(const PageAccess& access) const {
  bool has_conflict = false;
  for (size_t kind = 0; kind < unions_.size() && is_read_or_write(access.kind); ++kind) {
    const SparseByteSet& bytes = unions_[kind];
    if (bytes.empty() || !are_conflicting(static_cast<AccessKind>(kind), access.kind)) continue;
    for_each_region(access.get_pages(), [&](uint64_t region, uint64_t pages) {
      for_each_page(region, pages & bytes.get_pages(region),
                    [&](uint64_t page) { has_conflict |= bytes.intersects(page, access.bytes); });
    });
  }
  return has_conflict;
}

bool AccessLog::compare_with_ranges(std::span<const Item> batch) {
  uint64_t max_cost = closed_.weight;
  for (const ThreadLog& log : std::span(logs_).first(thread_limit_)) {
    max_cost += log.counts.weight - log.copied.weight;
  }
  Comparison comparison{batch, {}, max_cost};
  for (const Item& item : batch) comparison.conflicts.add_signature(item.signature);
  comparison.conflicts = comparison.conflicts.get_conflicts();
  // Each stage first computes its keys, so that their slots are fetched at the same time.
  ranges_.clear();
  blocks_.clear();
  for_each_unordered_range(closed_, [&](const ThreadLog& log, uint32_t ordered_index) {
    ranges_.push_back(make_range(log.items.data(), ordered_index + 1, log.counts.item_count + 1));
  });
  const auto is_remembered = [](const Range& range) {
    return range.end - range.begin >= kMinRememberedItemCount;
  };
  const auto has_passed = [&](const Range& range) {
    return is_remembered(range) && passed_checks_[range.key] != 0;
  };
  std::erase_if(ranges_, has_passed);
  for (const Range& range : ranges_) divide_range(range);
  comparison_cost_ += blocks_.size();
  const uint64_t initial_failure_count = count_failures();
  uint64_t failure_count = initial_failure_count;
  for (const Range& block : blocks_) {
    if (has_passed(block)) continue;
    if (!compare_with_range(comparison, block)) return false;
    const uint64_t earlier_count = std::exchange(failure_count, count_failures());
    if (failure_count == earlier_count && is_remembered(block)) passed_checks_[block.key] = 1;
  }
  for (const Range& range : ranges_) {
    if (failure_count == initial_failure_count && is_remembered(range))
      passed_checks_[range.key] = 1;
  }
  return true;
}

inline AccessLog::Range AccessLog::make_range(const Item* items, uint32_t begin,
                                              uint32_t end) const {
  if (end - begin < kMinRememberedItemCount) return {items, begin, end};
  const ContentHash key =
      chain_hashes(closed_.hash_sum, items[end - 1].hash_sum - items[begin - 1].hash_sum);
  passed_checks_.prefetch_result(key);
  return {items, begin, end, key};
}

// The blocks end at multiples of their sizes, so that similar ranges share most results.
void AccessLog::divide_range(const Range& range) {
  for (uint32_t begin = range.begin, end = 0; begin < range.end; begin = end) {
    const uint32_t size = std::min(begin & -begin, std::bit_floor(range.end - begin));
    end = std::min<uint32_t>(range.end, align_up(begin + size, kMinRememberedItemCount));
    blocks_.push_back(make_range(range.items, begin, end));
  }
}

bool AccessLog::compare_with_range(const Comparison& comparison, const Range& range) {
  comparison_cost_ += (range.end - range.begin) / kSignaturesPerCostUnit;
  for (const Item& earlier : std::span(range.items + range.begin, range.items + range.end)) {
    if (!earlier.signature.intersects(comparison.conflicts) || earlier.source.is_recorded == 0)
      continue;
    if (comparison_cost_ > comparison.max_cost) return false;
    const AccessSignature conflicts = earlier.signature.get_conflicts();
    for (const Item& item : comparison.batch) {
      if (item.signature.intersects(conflicts)) compare_items(item, earlier);
    }
  }
  return comparison_cost_ <= comparison.max_cost;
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
    ++excused_count_;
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
    const bool is_remembered = std::popcount(pages) > kMaxComparedPageCount;
    const ContentHash key = own->get_hash() + (*other)->get_hash();
    if (is_remembered && passed_checks_[key] != 0) continue;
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
    if (is_remembered && suspects_.size() == suspect_count) passed_checks_[key] = 1;
  }
}

}  // namespace heddle::runtime
