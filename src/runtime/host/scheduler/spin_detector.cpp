#include "runtime/host/scheduler/spin_detector.h"

#include <immintrin.h>

#include <algorithm>
#include <bit>

#include "runtime/host/model/atomic.h"
#include "runtime/host/support/word_hash.h"

namespace heddle::runtime {
namespace {

// After this many rounds, threads may be repeating an order in which one of them cannot proceed.
constexpr uint32_t kMaxRepeatedSpinCount = 32;
// A loop that no thread interrupts for this many iterations advances by single steps again.
constexpr uint64_t kCounterStopsPerInterruption = 4;

constexpr uint32_t kPrefetchedVisitCount = 4;
constexpr int kStackTagBits = 16;

// A hash of memory is odd, so its tag is not 0.
uint32_t make_visit_tag(uint64_t hash, uint64_t stack_top_hash) {
  return static_cast<uint32_t>(hash) << kStackTagBits | static_cast<uint16_t>(stack_top_hash);
}

}  // namespace

SpinDetector::SpinDetector(SyncState& sync, uint32_t max_loop_iterations)
    : sync_(sync),
      max_repeated_spin_count_(std::max(kMaxRepeatedSpinCount, max_loop_iterations)),
      backoff_loops_(sync, max_loop_iterations) {}

SpinDetector::SpinState SpinDetector::record_arrival(ThreadId thread, uint32_t step_count,
                                                     const Context& context, const Request& request,
                                                     uint64_t arrival_hash) {
  UndoLog& undo_log = sync_.undo_log;
  ThreadHistory& history = histories_[thread];
  backoff_loops_.record_arrival(thread, context, request);
  const SpinState state = find_loop(thread, context, request, arrival_hash);
  if (state == SpinState::kUndecided) return state;
  if (history.confirmation_steps_left != 0) {
    if (state == SpinState::kRunning) {
      undo_log.modify(history.confirmation_steps_left) = 0;
      undo_log.modify(sets_.confirmed) = {};
      return SpinState::kLeftLoop;
    }
    if (--undo_log.modify(history.confirmation_steps_left) != 0) return state;
    undo_log.modify(sets_.confirmed).insert(thread);
  }
  if (state == SpinState::kRunning) {
    if (history.advanced_step_count != 0) undo_log.modify(history.advanced_step_count) = 0;
    // find_loop recognizes a lock or store only at its third visit, so an intact loop keeps its
    // grant.
    if (history.granted_step_count != 0) {
      undo_log.modify(history.granted_step_count) =
          history.begin <= history.loop_begin ? history.granted_step_count - 1 : 0;
    }
    if (!sets_.spinning.empty() && request.header.size != 0) resume_conflicting_loops(request);
    return state;
  }

  if (history.granted_step_count != 0 && --undo_log.modify(history.granted_step_count) != 0) {
    return SpinState::kRunning;
  }

  if (state == SpinState::kSpinningWithChanges) {
    const bool is_close = step_count - spin_series_.last_step_count <= kMaxLoopLength;
    SpinSeries& series = undo_log.modify(spin_series_);
    if (!is_close) series = {};
    ++series.detection_count;
    series.last_step_count = step_count;
  }
  return disable_thread(thread, request) ? state : SpinState::kRunning;
}

ThreadSet SpinDetector::list_starved_threads() const {
  ThreadSet threads;
  for (ThreadId thread : sets_.spinning) {
    if (histories_[thread].repeated_spin_count >= max_repeated_spin_count_) threads.insert(thread);
  }
  return threads;
}

bool SpinDetector::is_livelock(uint32_t step_count) const {
  constexpr uint32_t kMinVerdictCount = 8;
  return spin_series_.detection_count >= kMinVerdictCount &&
         step_count - spin_series_.last_step_count <= kMaxLoopLength;
}

bool SpinDetector::disable_thread(ThreadId thread, const Request& request) {
  ThreadHistory& history = histories_[thread];
  uint32_t access_count = 0;
  bool has_write = false;
  for (uint32_t number = history.loop_begin; number < history.end; ++number) {
    const Visit& visit = get_visit(thread, number);
    if (visit.is_sleep && !is_relative_sleep(request)) return false;
    access_count += visit.size != 0 ? 1 : 0;
    has_write |= visit.is_changed || visit.is_store;
  }
  if (history.counter_stops_left != 0) {
    if (!is_relative_sleep(request) && !stops_at_counter(thread)) return false;
    --sync_.undo_log.modify(history.counter_stops_left);
  }
  const uint64_t hash =
      get_visit(thread, history.end).hash ^ get_visit(thread, history.end).stack.top;
  sync_.undo_log.modify(history.repeated_spin_count) =
      hash == history.spin_hash ? history.repeated_spin_count + 1 : 1;
  sync_.undo_log.modify(history.spin_hash) = hash;
  sync_.undo_log.modify(history.disabled_time_ns) = sync_.clock.get_time_ns();
  sync_.undo_log.set_membership(sets_.writers, thread, has_write);
  sync_.undo_log.insert_thread(sets_.spinning, thread);
  sync_.undo_log.set_membership(sets_.without_objects, thread, access_count == 0);
  // A thread that may be starved must stay disabled until the change, for list_starved_threads.
  sync_.undo_log.set_membership(
      sets_.interruptible, thread,
      access_count > 1 && history.repeated_spin_count < max_repeated_spin_count_);
  return true;
}

uint64_t SpinDetector::find_counter_address(ThreadId thread) const {
  const ThreadHistory& history = histories_[thread];
  const auto is_counter = [&](uint64_t address) {
    for (uint32_t number = history.loop_begin; number < history.end; ++number) {
      const Visit& visit = get_visit(thread, number);
      if (visit.address == address && (visit.is_store || visit.is_exchange_or_lock)) return false;
    }
    return true;
  };
  uint64_t address = UINT64_MAX;
  for (uint32_t number = history.loop_begin; number < history.end; ++number) {
    const Visit& visit = get_visit(thread, number);
    if (visit.is_changed && visit.address < address && is_counter(visit.address)) {
      address = visit.address;
    }
  }
  return address;
}

bool SpinDetector::stops_at_counter(ThreadId thread) {
  constexpr uint64_t kRoundsPerExtreme = 2;
  const uint64_t address = find_counter_address(thread);
  if (address == UINT64_MAX) return true;
  const ThreadHistory& history = histories_[thread];
  const auto is_update = [&](uint32_t number) {
    return get_visit(thread, number).address == address && get_visit(thread, number).is_changed;
  };
  const auto get_rank = [&](uint32_t number) {
    const Visit& visit = get_visit(thread, number);
    return to_signed_rank(std::bit_cast<Word>(visit.old_state), visit.size);
  };
  // The pending operation repeats that of `loop_begin`.
  if (!is_update(history.loop_begin)) return false;

  // Dropped visits keep their details until the index wraps.
  uint32_t first_update = history.end - std::min(history.end, kVisitCapacity - 1);
  while (!is_update(first_update)) ++first_update;
  const uint64_t phase =
      spin_series_.counter_stop_count / (kRoundsPerExtreme * sync_.unfinished_threads.size());
  const bool stops_at_minimum = get_visit(thread, first_update).is_increase == (phase % 2 == 0);
  const __int128 rank = get_rank(history.loop_begin);
  for (uint32_t number = history.loop_begin; number < history.end; ++number) {
    if (!is_update(number)) continue;
    if (stops_at_minimum ? get_rank(number) < rank : get_rank(number) > rank) return false;
  }
  ++sync_.undo_log.modify(spin_series_.counter_stop_count);
  return true;
}

// After one round of the index, the undo log has all visits of its last marked position.
bool SpinDetector::needs_replaced_visit(ThreadId thread, uint32_t number) {
  if (number < kVisitCapacity) return false;
  FirstVisit& first = first_visits_[thread];
  if (const uint64_t mark_count = sync_.undo_log.get_mark_count(); first.mark_count != mark_count) {
    first = {mark_count, number};
  }
  return number - first.number < kVisitCapacity;
}

[[gnu::noinline]] void SpinDetector::save_visit(ThreadId thread, uint32_t number) {
  sync_.undo_log.modify(visits_[thread].tags[number % kVisitCapacity / kTagBlockSize]);
  sync_.undo_log.modify(get_visit(thread, number));
}

bool SpinDetector::add_fused_steps(ThreadId thread, const FusionPlan& plan,
                                   const FusedSteps& steps) {
  VisitNumbers& numbers = sync_.undo_log.modify<VisitNumbers>(histories_[thread]);
  const uint32_t first = numbers.end;
  for (uint32_t number = numbers.begin; number <= first; ++number) {
    const Visit& visit = get_visit(thread, number);
    const uint64_t top = plan.compares_stacks ? visit.stack.top : 0;
    // Such a visit only makes an equal one hash its whole stack.
    if (plan.compares_stacks && top == 0 && !visit.is_inexact) continue;
    if (!steps.first_visit_filter[(visit.hash ^ top) % steps.first_visit_filter.size()]) continue;
    const auto visits = steps.get_first_visits();
    const auto is_equal = [&](const FusedSteps::Visit& other) {
      return other.hash == visit.hash && (top == 0 || other.stack_top_hash == top);
    };
    const size_t index = std::ranges::find_if(visits, is_equal) - visits.begin();
    if (index != visits.size() && first + index - number < kMaxLoopLength) return false;
  }

  std::array<Visit, kMaxFusedPeriod> iteration;
  for (uint32_t position = 0; position < plan.period; ++position) {
    iteration[position] = get_visit(thread, first - plan.period + position);
    iteration[position].is_inexact = true;
  }
  const uint32_t end = first + steps.step_count;
  const Visit pending = sync_.undo_log.modify(get_visit(thread, first));
  // Before the last kMaxLoopLength visits, only the operations matter.
  const uint32_t begin = end - std::min<uint32_t>(steps.step_count, kVisitCapacity - 1);
  const bool saves_visits =
      end >= kVisitCapacity && needs_replaced_visit(thread, std::max(first + 1, kVisitCapacity));
  for (uint32_t number = begin, position = (begin - first) % plan.period; number <= end; ++number) {
    if (saves_visits) save_visit(thread, number);
    get_visit(thread, number) = iteration[position];
    if (++position == plan.period) position = 0;
  }
  if (begin == first) {
    Visit& visit = get_visit(thread, first);
    visit.hash = pending.hash;
    visit.stack = pending.stack;
    visit.is_inexact = pending.is_inexact;
  }
  uint32_t number = end - steps.get_last_visits().size();
  for (const FusedSteps::Visit& fused : steps.get_last_visits()) {
    get_visit(thread, number).old_state = {fused.previous_state, 0};
    Visit& visit = get_visit(thread, ++number);
    visit.hash = fused.hash;
    visit.stack = {fused.stack_top_hash, 0};
    get_tag(thread, number) = make_visit_tag(fused.hash, fused.stack_top_hash);
  }
  numbers = {std::max(numbers.begin, end - std::min(end, kMaxLoopLength - 1)), end};
  return true;
}

[[gnu::always_inline]] inline SpinDetector::SpinState SpinDetector::find_loop(
    ThreadId thread, const Context& context, const Request& request, uint64_t arrival_hash) {
  const ThreadHistory& history = histories_[thread];
  Visit& visit = get_visit(thread, history.end);
  if (needs_replaced_visit(thread, history.end)) save_visit(thread, history.end);
  __builtin_prefetch(&get_visit(thread, history.end + kPrefetchedVisitCount), 1);
  visit.hash = arrival_hash;
  visit.is_inexact = false;
  visit.stack = {};

  SpinState state = SpinState::kRunning;
  if (!get_stack_range(thread, context).contains(context.rsp)) {
    record_side_effect(thread);  // The extent of another stack, such as a coroutine's, is unknown.
  } else {
    if (is_typical_of_spin(request.header)) hash_stack_top(thread, context, visit);
    if (history.begin != history.end) state = search_visits(thread, context);
  }
  get_tag(thread, history.end) = make_visit_tag(visit.hash, visit.stack.top);
  return state;
}

void SpinDetector::for_each_match(ThreadId thread, auto matches, auto visit) const {
  using TagVector [[gnu::vector_size(32), gnu::aligned(4), gnu::may_alias]] = uint32_t;
  constexpr uint32_t kLaneCount = sizeof(TagVector) / sizeof(uint32_t);
  const ThreadHistory& history = histories_[thread];
  for (uint32_t end = history.end; end > history.begin;) {
    const uint32_t begin = (end - 1) / kTagBlockSize * kTagBlockSize;
    const TagBlock& tags = visits_[thread].tags[begin % kVisitCapacity / kTagBlockSize];
    const auto match_lanes = [&](uint32_t index) {
      return __m256i(matches(*reinterpret_cast<const TagVector*>(&tags[index])));
    };
    __m256i any_lanes{};
    for (uint32_t index = 0; index < kTagBlockSize; index += kLaneCount)
      any_lanes |= match_lanes(index);
    if (_mm256_testz_si256(any_lanes, any_lanes) != 0) {
      end = begin;
      continue;
    }
    uint64_t mask = 0;
    for (uint32_t index = 0; index < kTagBlockSize; index += kLaneCount) {
      mask |= static_cast<uint64_t>(_mm256_movemask_ps(__m256(match_lanes(index)))) << index;
    }
    for (mask &= (uint64_t{1} << (end - begin)) - 1; mask != 0; mask -= std::bit_floor(mask)) {
      const uint32_t number = begin + std::bit_width(mask) - 1;
      if (number < history.begin || visit(number)) return;
    }
    end = begin;
  }
}

bool SpinDetector::has_equal_registers(ThreadId thread, const Visit& visit) const {
  const uint32_t register_tag = make_visit_tag(visit.hash, 0);
  bool is_found = false;
  for_each_match(
      thread, [=](auto tags) { return tags >> kStackTagBits == register_tag >> kStackTagBits; },
      [&](uint32_t number) { return is_found = get_visit(thread, number).hash == visit.hash; });
  return is_found;
}

void SpinDetector::hash_stack_top(ThreadId thread, const Context& context, Visit& visit) {
  if (stack_hashing_ != StackHashing::kAlways) {
    auto is_repeating = repeating_sites_[AddressHash()(context.rip) % repeating_sites_.size()];
    if (stack_hashing_ == StackHashing::kLearning) {
      is_repeating = is_repeating || has_equal_registers(thread, visit);
    } else if (!is_repeating) {
      visit.is_inexact = true;
      return;
    }
  }
  visit.stack.top = sync_.machine.hash_stack_top(thread, context);
}

SpinDetector::SpinState SpinDetector::search_visits(ThreadId thread, const Context& context) {
  Visit& visit = get_visit(thread, histories_[thread].end);
  StackHashes& hashes = visit.stack;
  const uint32_t register_tag = make_visit_tag(visit.hash, 0);
  if (hashes.top == 0) {
    if (!has_equal_registers(thread, visit)) return SpinState::kRunning;
    if (visit.is_inexact) return SpinState::kUndecided;
    hashes.top = sync_.machine.hash_stack_top(thread, context);
  }
  const AddressRange stack{context.rsp, get_stack_range(thread, context).end};
  const uint32_t tag = make_visit_tag(visit.hash, hashes.top);
  const auto has_tag = [=](auto tags) { return (tags == tag) | (tags == register_tag); };
  SpinState state = SpinState::kRunning;
  for_each_match(thread, has_tag, [&](uint32_t number) {
    const Visit& earlier = get_visit(thread, number);
    if (earlier.hash != visit.hash || (earlier.stack.top != hashes.top && earlier.stack.top != 0))
      return false;
    if (earlier.is_inexact) {
      state = SpinState::kUndecided;
      return true;
    }
    if (hashes.full == 0 && stack.size() > kStackTopBytes)
      hashes.full = sync_.machine.hash_memory(stack);
    if (earlier.stack.top == 0 || earlier.stack.full != hashes.full) return false;
    state = check_loop(thread, number);
    return true;
  });
  return state;
}

bool SpinDetector::is_same_object(ThreadId thread, uint64_t address) const {
  const ProcessTable& processes = sync_.processes;
  return processes.get_key(processes.get_process(thread), address) == processes.get_key(address);
}

bool SpinDetector::has_other_value(const Visit& visit) const {
  Word state = 0;
  sync_.machine.read_word(visit.address, visit.size, state);
  return state != std::bit_cast<Word>(visit.old_state);
}

SpinDetector::SpinState SpinDetector::check_loop(ThreadId thread, uint32_t loop_begin) {
  ThreadHistory& history = histories_[thread];
  // No other thread changed these objects, or the visits would have been dropped.
  SpinState state = SpinState::kSpinning;
  for (uint32_t number = loop_begin; number < history.end; ++number) {
    const Visit& visit = get_visit(thread, number);
    if (visit.is_plain_load && visit.size != 0 && has_other_value(visit))
      return SpinState::kRunning;
    if (!visit.is_changed) continue;
    state = SpinState::kSpinningWithChanges;
    uint32_t first = loop_begin;
    while (get_visit(thread, first).address != visit.address ||
           get_visit(thread, first).size != visit.size) {
      ++first;
    }
    if (has_other_value(get_visit(thread, first))) return SpinState::kRunning;
  }
  sync_.undo_log.modify(history.loop_begin) = loop_begin;
  return state;
}

void SpinDetector::record_step(const Operation& operation, Word old_state, const Context& context) {
  UndoLog& undo_log = sync_.undo_log;
  VisitNumbers& numbers = undo_log.modify<VisitNumbers>(histories_[operation.thread]);
  const OperationKind kind = operation.request.header.operation;
  // The arrival has saved the visit that this one replaces.
  Visit& visit = get_visit(operation.thread, numbers.end);
  visit.address = operation.request.object;
  visit.old_state = std::bit_cast<std::array<uint64_t, 2>>(old_state);
  visit.size = operation.request.header.size;
  visit.is_changed = operation.state != old_state;
  if (uint64_t& count = histories_[operation.thread].repeated_spin_count;
      visit.is_changed && count != 0) {
    undo_log.modify(count) = 0;
  }
  visit.is_increase =
      visit.is_changed && visit.size != 0 &&
      to_signed_rank(operation.state, visit.size) > to_signed_rank(old_state, visit.size);
  visit.is_store = kind == OperationKind::kAtomicStore;
  visit.is_exchange_or_lock = kind == OperationKind::kAtomicExchange || !is_atomic_operation(kind);
  visit.is_wake = kind == OperationKind::kConditionSignal || kind == OperationKind::kFutexWake;
  visit.is_sleep = is_relative_sleep(operation.request);
  visit.is_robust_lock =
      kind == OperationKind::kMutexLock && (operation.request.value & kRobustMutexFlag) != 0;
  visit.is_plain_load = is_plain_access(operation.request.header) && !visit.is_store;
  if (visit.is_plain_load) undo_log.insert_thread(sets_.plain_readers, operation.thread);
  if (visit.is_wake) undo_log.insert_thread(sets_.wakers, operation.thread);
  if (++numbers.end - numbers.begin == kMaxLoopLength) ++numbers.begin;
  backoff_loops_.record_step(operation, old_state, context, numbers.end);
  if (visit.size != 0) undo_log.insert_thread(operation.object.observers, operation.thread);
}

void SpinDetector::drop_visits(ThreadId thread, auto is_outdated) {
  // The outdated visit may be older than the window.
  backoff_loops_.record_activity();
  ThreadHistory& history = histories_[thread];
  uint32_t begin = history.end;
  while (begin > history.begin && !is_outdated(get_visit(thread, begin - 1))) --begin;
  if (begin == history.begin) return;
  // The loop may have been enabled already, to advance by one step.
  if (history.spin_hash != 0 && history.begin <= history.loop_begin && begin > history.loop_begin) {
    sync_.undo_log.modify(history.counter_stops_left) = kCounterStopsPerInterruption;
  }
  sync_.undo_log.modify<VisitNumbers>(history).begin = begin;
  if (sets_.spinning.contains(thread) && begin > history.loop_begin) enable_thread(thread);
}

void SpinDetector::record_new_waiter(uint64_t address) {
  for (ThreadId waker : sets_.wakers) {
    drop_visits(waker,
                [&](const Visit& visit) { return visit.is_wake && visit.address == address; });
  }
}

void SpinDetector::record_kernel_write(ThreadId thread, AddressRange range) {
  for (ThreadId observer : sync_.unfinished_threads) {
    if (observer == thread) continue;
    drop_visits(observer, [&](const Visit& visit) { return visit.overlaps(range); });
  }
}

void SpinDetector::record_thread_end() {
  for (ThreadId observer : sync_.unfinished_threads) {
    drop_visits(observer, [](const Visit& visit) { return visit.is_robust_lock; });
  }
}

void SpinDetector::resume_conflicting_loops(const Request& request) {
  const ThreadSet writers = is_typical_of_spin(request.header) ? sets_.writers : ThreadSet();
  const ThreadSet interruptible =
      request.header.operation != OperationKind::kAtomicLoad ? sets_.interruptible : ThreadSet();
  const ThreadSet candidates = writers | interruptible;
  for (ThreadId thread : candidates) {
    if (!is_same_object(thread, request.object)) continue;
    ThreadHistory& history = histories_[thread];
    for (uint32_t number = history.loop_begin; number < history.end; ++number) {
      const Visit& visit = get_visit(thread, number);
      if (!visit.overlaps({request.object, request.object + request.header.size})) continue;
      const bool is_conflict =
          visit.is_changed || (visit.is_store && writers.contains(thread)) ||
          (interruptible.contains(thread) && may_change_object(sync_, request));
      if (!is_conflict) continue;
      sync_.undo_log.modify(history.granted_step_count) = history.end - history.loop_begin;
      sync_.undo_log.modify(history.grant_time_ns) = sync_.clock.get_time_ns();
      enable_thread(thread);
      break;
    }
  }
}

void SpinDetector::drop_other_observers(ThreadId thread, uint64_t address, SyncObject& object) {
  ThreadSet observers = object.observers;
  observers.erase(thread);
  sync_.undo_log.modify(object.observers) = object.observers - observers;
  for (ThreadId observer : observers) {
    drop_visits(observer, [&](const Visit& visit) { return visit.address == address; });
  }
}

void SpinDetector::record_overlapping_change(ThreadId thread, AddressRange range) {
  for (uint64_t address = range.begin - sizeof(Word) + 1; address < range.end; ++address) {
    SyncObject* object = sync_.objects.find_value(sync_.processes.get_key(address));
    if (object != nullptr && address + object->cell.max_access_size > range.begin) {
      record_change(thread, address, *object);
    }
  }
}

// A load of more than one word has no stored value, so any write may have changed it. The other
// loads of a thread that does not spin yet are compared in check_loop.
void SpinDetector::record_plain_write() {
  for (ThreadId reader : sets_.plain_readers& sync_.unfinished_threads) {
    const bool is_spinning = sets_.spinning.contains(reader);
    drop_visits(reader, [&](const Visit& visit) {
      return visit.is_plain_load && is_same_object(reader, visit.address) &&
             (visit.size == 0 || (is_spinning && has_other_value(visit)));
    });
  }
}

void SpinDetector::record_shared_write(ThreadId thread) {
  record_side_effect(thread);
  if (spin_series_.detection_count != 0) sync_.undo_log.modify(spin_series_) = {};
  if (!sets_.plain_readers.empty()) record_plain_write();
  if (sets_.without_objects.empty()) return;
  const ThreadSet pollers = sets_.without_objects;
  for (ThreadId poller : pollers) interrupt_spin(poller);
}

void SpinDetector::interrupt_spin(ThreadId thread) {
  record_side_effect(thread);
  enable_thread(thread);
}

bool SpinDetector::advance_blocking_spinners(const std::function<bool(uint64_t)>& is_awaited,
                                             bool is_limited) {
  constexpr uint64_t kMaxIterationCount = 4;
  const ThreadSet spinning = sets_.spinning;
  for (ThreadId thread : spinning) {
    ThreadHistory& history = histories_[thread];
    const uint64_t max_step_count = kMaxIterationCount * (history.end - history.loop_begin);
    if (is_limited && history.advanced_step_count >= max_step_count) continue;
    for (uint32_t number = history.loop_begin; number < history.end; ++number) {
      const Visit& visit = get_visit(thread, number);
      if (!visit.is_changed) continue;
      ThreadSet readers =
          sync_.get_object(thread, visit.address).observers & sync_.unfinished_threads;
      readers.erase(thread);
      if (readers.empty() && !is_awaited(visit.address)) continue;
      if (is_limited) ++sync_.undo_log.modify(history.advanced_step_count);
      enable_thread(thread);
      break;
    }
  }
  return sets_.spinning != spinning;
}

bool SpinDetector::start_confirmation() {
  const ThreadId thread = (sets_.spinning - sets_.confirmed).find_first();
  if (thread == ThreadSet::kEnd) return false;
  enable_thread(thread);
  sync_.undo_log.modify(histories_[thread].confirmation_steps_left) = 4 * kMaxLoopLength;
  return true;
}

void SpinDetector::enable_thread(ThreadId thread) {
  for (ThreadSet* set : {&sets_.spinning, &sets_.confirmed, &sets_.without_objects, &sets_.writers,
                         &sets_.interruptible}) {
    sync_.undo_log.erase_thread(*set, thread);
  }
}

}  // namespace heddle::runtime
