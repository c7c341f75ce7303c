#include "runtime/host/machine/memo/memoizing_machine.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "runtime/guest/state.h"
#include "runtime/host/machine/memo/entry_sizes.h"
#include "runtime/host/machine/memo/native_rerun.h"
#include "runtime/host/machine/native/segment.h"
#include "runtime/host/shadow/monitored_code.h"
#include "runtime/host/shadow/range_marks.h"
#include "runtime/host/support/host_allocator.h"

namespace heddle::runtime {
namespace {

using enum runtime_api::Counter;
using runtime_api::PhaseTimer;

// The parts of an infinite loop are hits, which the watchdog does not probe for a cycle.
constexpr uint64_t kMaxDividedAccessCount = uint64_t{1} << 32;

uint64_t get_heap_bytes() {
  return get_host_heap().get_allocated_bytes() + get_dense_heap().get_allocated_bytes();
}

void set_cost(SegmentEntry& entry, uint64_t tick_count) {
  constexpr uint64_t kMinTickCount = 4096;
  if (ignores_measured_segment_costs) {
    tick_count = kTypicalTicksPerAccess * entry.result.access_count;
  }
  entry.cost.tick_count = std::max(tick_count, kMinTickCount);
}

// Calls visit(WordPart, its offset in bits) until that returns false, and returns the last result.
bool for_each_word_part(uint64_t address, uint64_t size, auto visit) {
  constexpr uint64_t kWordSize = sizeof(uint64_t);
  for (uint64_t offset = 0; offset < size;) {
    const WordPart part{address + offset,
                        std::min(size - offset, kWordSize - (address + offset) % kWordSize)};
    if (!kGuestMemory.contains(part.address) || !visit(part, 8 * offset)) return false;
    offset += part.size;
  }
  return true;
}

}  // namespace

void MemoizingMachine::take_snapshot(Detector& detector, UndoLog& undo_log) {
  follower_.emplace(memory_, cache_, parts_.images, detector.get_freed_memory(), undo_log,
                    counters_, limits_.get_tape_bytes());
  watched_accesses_.emplace(detector, *this, memory_);
  fusion_runner_.emplace(*this, detector.get_stack_reader(), memory_, translator_,
                         segment_collector_);
  watched_granules_ = &detector.get_watched_granules();
  has_snapshot_ = true;
  process_pages_.replace_native_tracking();
  memory_.start_tracking(native_machine_.get_protections());
  for (const auto& [pages, protection] : memory_.get_protections().get_entries()) {
    protected_regions_.add_pages(pages);
  }
  fixed_host_bytes_ = get_heap_bytes();
  discard_memory(kShadow);
}

const SegmentResult& MemoizingMachine::run_segment(ThreadId thread, const Context& context,
                                                   Word reply) {
  if (!has_snapshot_) {
    // The step that creates the first thread precedes the snapshot, and can race with that thread.
    const bool is_monitored =
        monitor_marking != MonitorMarking::kOff && native_machine_.has_created_thread();
    const SegmentResult& result = native_machine_.run_code(
        thread, context, reply,
        is_monitored ? translator_.get_translation(context.rip) : context.rip);
    counters_[kRootAccessCount] += count_segment_accesses();
    return result;
  }
  const bool is_later_part = context.rip == to_address(heddle_begin_part);
  if (!is_later_part) {
    segment_ = {&sites_[combine_hashes(context.rip, context.rsp) % sites_.size()],
                get_miss_tick_count(),
                counters_[kMissAccessCount],
                0,
                0,
                std::exchange(exempt_pages_, {})};
  }
  SegmentKey key{reply, context, thread};
  translator_.get_dead_register_filter().clear_dead_registers(key.context);
  const SegmentResult& result = run_part(key);
  if (!result.is_divisible) return result;

  // Each part starts with the whole budget of accesses, so it would reach the limit too late.
  segment_.access_count += result.access_count;
  const Service service = result.request.header.service;
  const uint64_t max_access_count =
      std::min<uint64_t>(guest_configuration.settings.max_step_accesses, kMaxDividedAccessCount);
  if (is_later_part && (service == Service::kHang || segment_.access_count >= max_access_count)) {
    last_segment_ = {};
    return request_replay("a hang in a divided segment", context);
  }
  counters_[kPartCount] += is_later_part ? 1 : 0;
  ++segment_.part_count;
  if (service != Service::kEndPart) {
    segment_.site->division.record_segment(
        {segment_.part_count, segment_.access_count,
         counters_[kMissAccessCount] - segment_.initial_miss_access_count,
         get_miss_tick_count() - segment_.initial_miss_tick_count});
  }
  return result;
}

const SegmentResult& MemoizingMachine::run_part(const SegmentKey& key) {
  const Context& context = key.context;
  const PageRange exempt_pages = segment_.exempt_pages;
  is_segment_verified_ = false;
  last_segment_ = {};
  SegmentEntry* entry = follower_->find_segment(key);
  const bool is_followed = entry != nullptr;
  std::optional<uint64_t> position;  // Before the writes of a segment that has just run.
  if (!is_followed) {
    follower_->apply_writes();
    entry = find_entry(key);
  }
  if (entry != nullptr) {
    ++counters_[kHitCount];
  } else if (get_miss_tick_count() + segment_.site->miss_tick_count > max_miss_tick_count_) {
    return request_replay("a costly schedule", context);
  } else if (is_cache_overflowing()) {
    return request_replay("a schedule that does not fit into the cache", context);
  } else {
    position = memory_.mark_position();
    entry = &record_segment(key);
  }
  // Native code, which lists the watched accesses, cannot run several steps.
  if (fusion_plan_ != nullptr && watched_accesses_->has_watched_access(*entry)) {
    return edited_result_ = {};
  }
  last_segment_.entry = entry;
  has_parts_ |= entry->result.request.header.service == Service::kEndPart;
  if (counters_[kScheduleCount] == 0) counters_[kRootAccessCount] += entry->result.access_count;
  const SegmentResult* result =
      is_followed ? &follow_entry(*entry) : &apply_entry(*entry, position);
  if (entry->usage.unexported_tick_count != 0 && shared_cache_.has_peers()) {
    const PhaseTimer timer(counters_[kShareTicks]);
    follower_->apply_writes();
    shared_cache_.export_entry(*entry, std::exchange(entry->usage.unexported_tick_count, 0));
  }
  if (const PageProtections& protections = memory_.get_protections();
      !protections.get_entries().empty() && protected_regions_.may_intersect(entry->footprint) &&
      (entry->inputs.has_forbidden_page(protections, false, exempt_pages) ||
       entry->outputs.has_forbidden_page(protections, true, exempt_pages))) {
    return request_replay("an access to unmapped or protected memory", result->context);
  }
  exempt_pages_ = get_exempt_pages(result->request);
  if (result->request.header.service == Service::kProtectPages) {
    protect_pages(get_requested_pages(result->request),
                  static_cast<PageProtection>(result->request.operand));
  }
  return result->request.header.service == Service::kSystemCall ? simulate_system_call(*result)
                                                                : *result;
}

inline const SegmentResult& MemoizingMachine::follow_entry(SegmentEntry& entry) {
  cache_.record_hit(entry);
  const SegmentResult& result =
      watched_accesses_->has_watched_access(entry) ? add_watched_accesses(entry) : entry.result;
  is_segment_verified_ = follower_->add_followed_segment(entry);
  return result;
}

const SegmentResult& MemoizingMachine::apply_entry(const SegmentEntry& entry,
                                                   std::optional<uint64_t> position) {
  const SegmentResult* result = &entry.result;
  const bool is_watched = watched_accesses_->has_watched_access(entry);
  const bool needs_old_memory =
      is_watched || is_fault(result->request) || process_pages_.is_tracking();
  if (position && needs_old_memory) memory_.roll_back(*position);
  if (process_pages_.is_tracking()) process_pages_.record_writes(entry);
  if (is_fault(result->request)) {
    follower_->end_tape();
    is_in_segment_ = true;
    edited_result_ = rerun_native_code(entry, *watched_granules_, memory_, segment_collector_);
    is_in_segment_ = false;
    return edited_result_;
  }
  const bool is_finished = result->request.header.service < Service::kHang;
  if (is_watched && !is_finished) {
    return request_replay("a suspect access in a segment that does not finish", entry.key.context);
  }
  if (is_watched) result = &add_watched_accesses(entry);
  if (is_finished) {
    follower_->add_applied_segment(entry, position.has_value());
  } else {
    follower_->end_tape();
  }
  if (!position || needs_old_memory) entry.outputs.write_to_memory(memory_);
  if (is_finished && !position && !has_forked()) follower_->find_reference();
  return *result;
}

const SegmentResult& MemoizingMachine::add_watched_accesses(const SegmentEntry& entry) {
  const std::vector<WatchedAccess>* accesses = watched_accesses_->find_accesses(entry);
  if (accesses == nullptr) {
    follower_->apply_writes();
    is_in_segment_ = true;
    accesses = &watched_accesses_->record_accesses(entry);
    is_in_segment_ = false;
  }
  edited_result_ = entry.result;
  edited_result_.watched_accesses = *accesses;
  return edited_result_;
}

SegmentEntry* MemoizingMachine::find_entry(const SegmentKey& key) {
  SegmentEntry* entry = cache_.find_entry(key, memory_);
  if (entry != nullptr || !shared_cache_.has_peers() || is_cache_overflowing()) return entry;
  const PhaseTimer timer(counters_[kShareTicks]);
  std::unique_ptr<SegmentEntry> imported = shared_cache_.import_entry(key);
  if (imported == nullptr || (imported->result.request.header.service == Service::kEndPart &&
                              !watched_granules_->empty())) {
    return nullptr;
  }
  ++counters_[kImportCount];
  set_cost(*imported, timer.get_elapsed_ticks());
  return &cache_.add_entry(std::move(imported));
}

SegmentEntry& MemoizingMachine::record_segment(const SegmentKey& key) {
  std::optional<PhaseTimer> timer(counters_[kRunTicks]);
  is_in_segment_ = true;
  auto fused_steps = fusion_plan_ != nullptr ? std::make_unique<FusedSteps>() : nullptr;
  SegmentResult result =
      fused_steps != nullptr
          ? fusion_runner_->execute_steps(key.thread, key.context, *fusion_plan_, *fused_steps)
          : execute_segment(
                key.thread, key.context, key.reply, translator_.get_translation(key.context.rip),
                segment_collector_,
                segment_.site->division.divides_segments() && watched_granules_->empty());
  is_in_segment_ = false;
  const uint64_t run_tick_count = timer->get_elapsed_ticks();
  timer.emplace(counters_[kRecordTicks]);
  Request& request = result.request;
  // Native code would reach the end of the stack earlier, in a callback.
  if (is_fault(request) &&
      !get_stack_range(key.thread, key.context).contains(result.context.rsp - kPageSize)) {
    result = request_replay("a stack overflow, or a fault on another stack", key.context);
  }
  SegmentEntry& entry =
      cache_.add_entry(recorder_.record_segment(key, result, segment_collector_.get_effects()));
  entry.fused_steps = std::move(fused_steps);
  counters_[kMissAccessCount] += entry.result.access_count;
  ++counters_[kMissCount];
  const uint64_t tick_count = segment_.site->miss_tick_count =
      run_tick_count + timer->get_elapsed_ticks();
  set_cost(entry, tick_count);
  // A refusal may depend on this process's use of memory.
  if (request.header.service < Service::kRefuse && entry.fused_steps == nullptr) {
    entry.usage.unexported_tick_count = tick_count;
  }
  return entry;
}

void MemoizingMachine::protect_pages(PageRange pages, PageProtection protection) {
  memory_.protect_pages(pages, protection);
  if (protection != PageProtection::kReadWrite) protected_regions_.add_pages(pages);
  last_segment_.protection_change = {pages, protection};
}

uint64_t MemoizingMachine::hash_unreadable_pages() const {
  uint64_t hash = 0;
  for (const auto& [pages, protection] : memory_.get_protections().get_entries()) {
    if (!permits_access(protection, false)) hash = combine_hashes(hash, hash_words(pages));
  }
  return hash;
}

// Only munmap can be simulated: the pages stay, and a later access to them needs a replay.
const SegmentResult& MemoizingMachine::simulate_system_call(const SegmentResult& result) {
  load_memory({result.request.object, result.request.object + sizeof(SystemCall)});
  const SystemCall call = *to_pointer<SystemCall>(result.request.object);
  const AddressRange range{call.arguments[0], call.arguments[0] + call.arguments[1]};
  if (call.number != SYS_munmap || range.begin % kPageSize != 0 || range.begin >= range.end ||
      !kGuestMemory.contains(range.begin) || !kGuestMemory.contains(range.end)) {
    return request_replay("a change of memory mappings", result.context);
  }
  protect_pages({range.begin / kPageSize, align_up(range.end, kPageSize) / kPageSize},
                PageProtection::kNoAccess);
  NativeMachine::set_system_call_result(call, 0, edited_result_ = result);
  return edited_result_;
}

bool MemoizingMachine::read_parts(uint64_t address, uint32_t size, Word& value) {
  if (!has_snapshot_) return native_machine_.read_word(address, size, value);
  Word result = 0;
  const bool is_read = for_each_word_part(address, size, [&](WordPart part, uint64_t shift) {
    uint64_t part_value = 0;
    if (!read_part(part, part_value)) return false;
    result |= Word{part_value} << shift;
    return true;
  });
  if (is_read) value = result;
  return is_read;
}

inline bool MemoizingMachine::read_part(WordPart part, uint64_t& value) {
  if (!permits_access(memory_.get_protections().get_value(part.address / kPageSize), false)) {
    return false;
  }
  if (!is_in_segment_) return follower_->read_word(part, value);
  const uint8_t* bytes = memory_.read_bytes(part.address);
  if (bytes != nullptr) std::memcpy(&value, bytes, part.size);
  return bytes != nullptr;
}

bool MemoizingMachine::write_parts(const WordWrite& write) {
  if (!has_snapshot_) return native_machine_.write_word(write);
  return for_each_word_part(write.address, write.size, [&](WordPart part, uint64_t shift) {
    if (process_pages_.is_tracking()) process_pages_.record_write(part.address);
    return permits_access(memory_.get_protections().get_value(part.address / kPageSize), true) &&
           follower_->write_word(part, static_cast<uint64_t>(write.value >> shift));
  });
}

bool MemoizingMachine::verify_host_access(const PageAccess& access) {
  if (!is_taping() || !std::has_single_bit(access.bytes.lines)) return false;
  return follower_->verify_line(access.get_line_bounds().begin,
                                access.bytes.get_mask(std::countr_zero(access.bytes.lines)));
}

bool MemoizingMachine::begin_query(uint64_t query_hash, uint64_t& result) {
  return is_taping() && follower_->begin_query(query_hash, result);
}

void MemoizingMachine::mark_query_input(AddressRange range) const {
  if (is_in_segment_ && fusion_plan_ != nullptr) mark_range(range, kTouched | kInput);
}

void MemoizingMachine::record_query_input(AddressRange range) {
  mark_query_input(range);
  if (is_taping()) follower_->add_query_input({TapeEvent::kInputRange, range.begin, range.end});
}

void MemoizingMachine::record_hashed_input(AddressRange range) {
  mark_query_input(range);
  if (is_taping()) follower_->add_query_input({TapeEvent::kHashedRange, range.begin, range.end});
}

void MemoizingMachine::record_return_addresses(std::span<const uint64_t> stack_pointers) {
  if (!is_taping()) {
    for (const uint64_t end : stack_pointers) mark_query_input({end - sizeof end, end});
    return;
  }
  follower_->add_query_input(
      {TapeEvent::kReturnAddresses, stack_pointers.size(), to_address(stack_pointers.data())});
}

void MemoizingMachine::end_query(uint64_t result) {
  if (is_taping()) follower_->end_query(result);
}

MemoizingMachine::Position MemoizingMachine::mark_position() {
  const uint64_t tape_position = follower_->mark_position();
  return {memory_.mark_position(), tape_position};
}

void MemoizingMachine::roll_back(Position position) {
  follower_->roll_back(position.tape_position);
  memory_.roll_back(position.memory_position);
  exempt_pages_ = {};
}

const SegmentResult& MemoizingMachine::request_replay(const char* reason, const Context& context) {
  return edited_result_ = {.context = context,
                           .request = {{.service = Service::kNeedsReplay}, to_address(reason)}};
}

void MemoizingMachine::load_memory(AddressRange range) {
  if (!has_snapshot_) return;
  follower_->apply_writes();
  const uint64_t end = std::min(range.end, kGuestMemory.end);
  for (uint64_t page = std::max(range.begin, kGuestBegin) / kPageSize; page * kPageSize < end;
       ++page) {
    memory_.load_page(page);
  }
}

SwitchableMemory& MemoizingMachine::get_switchable_memory() {
  if (!has_snapshot_) return native_machine_.get_switchable_memory();
  if (!has_forked()) {
    follower_->apply_writes();
    follower_->end_tape();
  }
  return process_pages_;
}

void MemoizingMachine::forget_parts() {
  if (!std::exchange(has_parts_, false)) return;
  while (!cache_.is_empty()) shrink_cache([](const SegmentEntry& /*entry*/) {});
}

void MemoizingMachine::shrink_cache(const SegmentCache::EvictionHandler& handle_eviction) {
  const PhaseTimer timer(counters_[kEvictionTicks]);
  ++counters_[kEvictionCount];
  PageStore& store = memory_.get_store();
  watched_accesses_->clear_lists();
  memory_.forget_images();
  follower_->prepare_eviction();
  const uint64_t limit_bytes = get_cache_limit_bytes();
  const auto has_excess_free_memory = [&] {
    return get_cache_bytes() + get_free_bytes() > limit_bytes + limits_.get_overflow_bytes() / 2;
  };
  do {
    update_entry_sizes(cache_, parts_, store);
    cache_.evict_entries(handle_eviction);
    parts_.access_sets.erase_unused_objects();
    parts_.images.erase_unused_objects();
    parts_.images.for_each_object([&](const RegionImage& image) {
      for (const PageContent* content : image.get_contents()) store.mark_content(content);
    });
    memory_.mark_contents();
    store.sweep_contents();
    if (has_excess_free_memory()) {
      get_host_heap().discard_free_memory();
      get_dense_heap().discard_free_memory();
      store.discard_free_memory();
    }
  } while (!cache_.is_empty() &&
           (get_cache_bytes() > limit_bytes / 8 * 7 || has_excess_free_memory()));
  // What remains of an empty cache is the translator's and the scheduler's.
  if (cache_.is_empty()) fixed_host_bytes_ = get_heap_bytes();
}

uint64_t MemoizingMachine::get_cache_bytes() {
  return std::max(get_heap_bytes(), fixed_host_bytes_) - fixed_host_bytes_ + external_bytes_ +
         memory_.get_log_bytes() + memory_.get_store().get_size_bytes() -
         memory_.get_initial_content_bytes();
}

uint64_t MemoizingMachine::get_free_bytes() {
  return get_host_heap().get_free_bytes() + get_dense_heap().get_free_bytes() +
         memory_.get_store().get_free_bytes();
}

uint64_t MemoizingMachine::get_cache_limit_bytes() const {
  const uint64_t shared_bytes = shared_cache_.has_peers() ? runtime_api::get_lane_offset(1) : 0;
  return limits_.get_cache_bytes(
      2 * memory_.get_seen_bytes() + shared_bytes + follower_->get_size_bytes(),
      counters_[kTotalTicks]);
}

bool MemoizingMachine::is_cache_overflowing() {
  return get_cache_bytes() + get_free_bytes() >
         get_cache_limit_bytes() + limits_.get_overflow_bytes();
}

}  // namespace heddle::runtime
