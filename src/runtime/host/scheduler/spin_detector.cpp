#include "runtime/host/scheduler/spin_detector.h"

#include <algorithm>

namespace heddle::runtime {

SpinDetector::Verdict SpinDetector::note_arrival(ThreadId thread, const Context& context,
                                                 const Request& request) {
  UndoLog& undo_log = sync_.undo_log;
  ThreadHistory& history = histories_[thread];
  const Verdict verdict = find_loop(thread, context, request);
  if (history.confirmation_steps_left != 0) {
    if (verdict == Verdict::kRunning) {
      undo_log.modify(history.confirmation_steps_left) = 0;
      undo_log.modify(sets_.confirmed) = {};
      return Verdict::kLeftLoop;
    }
    if (--undo_log.modify(history.confirmation_steps_left) != 0) return verdict;
    undo_log.modify(sets_.confirmed).insert(thread);
  }
  if (verdict == Verdict::kRunning) {
    if (history.advanced_step_count != 0) undo_log.modify(history.advanced_step_count) = 0;
    return verdict;
  }

  undo_log.modify(sets_).spinning.insert(thread);
  sets_.without_objects.insert(thread);
  for (uint64_t number = history.loop_begin; number < history.end; ++number) {
    if (history.visits[number % kMaxLoopLength].size != 0) sets_.without_objects.erase(thread);
  }
  return verdict;
}

SpinDetector::Verdict SpinDetector::find_loop(ThreadId thread, const Context& context,
                                              const Request& request) {
  ThreadHistory& history = histories_[thread];
  // The extent of another stack, such as a coroutine's, is unknown.
  const AddressRange stack{context.rsp, get_stack_range(thread).end};
  if (!get_stack_range(thread).contains(context.rsp)) {
    note_side_effect(thread);
    return Verdict::kRunning;
  }
  const uint64_t hash = hash_bytes(&context, sizeof context, hash_bytes(&request, sizeof request));
  sync_.undo_log.modify(history.hashes[history.end % kMaxLoopLength]) = hash;
  StackHashes& hashes = sync_.undo_log.modify(history.visits[history.end % kMaxLoopLength].stack);
  hashes = {sync_.machine.hash_stack_top(thread, context), 0};

  // In a counting loop the history is full, and only the pending visit has `hash`.
  if (history.end - history.begin > kMaxLoopLength / 8 &&
      std::count(history.hashes.begin(), history.hashes.end(), hash) == 1) {
    return Verdict::kRunning;
  }
  for (uint64_t number = history.end; number-- > history.begin;) {
    if (history.hashes[number % kMaxLoopLength] != hash) continue;
    sync_.machine.note_stack_comparison(thread);
    const StackHashes& earlier = history.visits[number % kMaxLoopLength].stack;
    if (earlier.top != hashes.top) continue;
    if (hashes.full == 0 && stack.size() > kStackTopBytes)
      hashes.full = sync_.machine.hash_memory(stack);
    if (earlier.full == hashes.full) return check_loop(thread, number);
  }
  return Verdict::kRunning;
}

SpinDetector::Verdict SpinDetector::check_loop(ThreadId thread, uint64_t loop_begin) {
  ThreadHistory& history = histories_[thread];
  const auto get_visit = [&](uint64_t number) -> const Visit& {
    return history.visits[number % kMaxLoopLength];
  };
  // No other thread changed these objects, or the visits would have been dropped.
  Verdict verdict = Verdict::kSpinning;
  for (uint64_t number = loop_begin; number < history.end; ++number) {
    const Visit& visit = get_visit(number);
    if (visit.is_changed == 0) continue;
    verdict = Verdict::kSpinningWithChanges;
    uint64_t first = loop_begin;
    while (get_visit(first).address != visit.address || get_visit(first).size != visit.size) {
      ++first;
    }
    Word state = 0;
    sync_.machine.read_word(visit.address, visit.size, state);
    if (state != std::bit_cast<Word>(get_visit(first).old_state)) return Verdict::kRunning;
  }
  sync_.undo_log.modify(history.loop_begin) = loop_begin;
  return verdict;
}

void SpinDetector::note_step(const Operation& operation, Word old_state) {
  UndoLog& undo_log = sync_.undo_log;
  ThreadHistory& history = histories_[operation.thread];
  const OperationKind kind = operation.request.header.operation;
  Visit& visit = undo_log.modify(history.visits[history.end % kMaxLoopLength]);
  visit = {visit.stack,
           operation.request.object,
           std::bit_cast<std::array<uint64_t, 2>>(old_state),
           operation.request.header.size,
           operation.state != old_state,
           kind == OperationKind::kConditionSignal || kind == OperationKind::kFutexWake};
  if (visit.is_wake && !sets_.wakers.contains(operation.thread)) {
    undo_log.modify(sets_.wakers).insert(operation.thread);
  }
  if (++undo_log.modify(history.end) - history.begin == kMaxLoopLength) {
    ++undo_log.modify(history.begin);
  }
  if (visit.size != 0 && !operation.object.observers.contains(operation.thread)) {
    undo_log.modify(operation.object.observers).insert(operation.thread);
  }
}

void SpinDetector::drop_visits(ThreadId thread, auto is_outdated) {
  ThreadHistory& history = histories_[thread];
  uint64_t begin = history.end;
  while (begin > history.begin && !is_outdated(history.visits[(begin - 1) % kMaxLoopLength]))
    --begin;
  if (begin == history.begin) return;
  sync_.undo_log.modify(history.begin) = begin;
  if (sets_.spinning.contains(thread) && begin > history.loop_begin) enable_thread(thread);
}

void SpinDetector::note_new_waiter(uint64_t address) {
  for (ThreadId waker : sets_.wakers) {
    drop_visits(waker,
                [&](const Visit& visit) { return visit.is_wake && visit.address == address; });
  }
}

void SpinDetector::note_change(ThreadId thread, uint64_t address, SyncObject& object) {
  ThreadSet observers = object.observers;
  observers.erase(thread);
  if (observers.empty()) return;
  sync_.undo_log.modify(object.observers) = object.observers - observers;
  for (ThreadId observer : observers) {
    drop_visits(observer, [&](const Visit& visit) { return visit.address == address; });
  }
}

void SpinDetector::note_overlapping_change(ThreadId thread, AddressRange range) {
  for (uint64_t address = range.begin - sizeof(Word) + 1; address < range.end; ++address) {
    const auto entry = sync_.objects.find(address);
    if (entry != sync_.objects.end() &&
        address + entry->second->cell.max_access_size > range.begin) {
      note_change(thread, address, *entry->second);
    }
  }
}

void SpinDetector::note_side_effect(ThreadId thread) {
  ThreadHistory& history = histories_[thread];
  if (history.begin != history.end) sync_.undo_log.modify(history.begin) = history.end;
}

void SpinDetector::note_shared_write(ThreadId thread) {
  note_side_effect(thread);
  if (sets_.spinning.empty()) return;
  const ThreadSet pollers = sets_.without_objects;
  for (ThreadId poller : pollers) interrupt_spin(poller);
}

void SpinDetector::interrupt_spin(ThreadId thread) {
  note_side_effect(thread);
  enable_thread(thread);
}

bool SpinDetector::advance_obstructing_threads(const std::function<bool(uint64_t)>& is_awaited,
                                               bool is_limited) {
  constexpr uint64_t kMaxIterationCount = 4;
  const ThreadSet spinning = sets_.spinning;
  for (ThreadId thread : spinning) {
    ThreadHistory& history = histories_[thread];
    const uint64_t max_step_count = kMaxIterationCount * (history.end - history.loop_begin);
    if (is_limited && history.advanced_step_count >= max_step_count) continue;
    for (uint64_t number = history.loop_begin; number < history.end; ++number) {
      const Visit& visit = history.visits[number % kMaxLoopLength];
      if (!visit.is_changed) continue;
      ThreadSet readers = sync_.get_object(visit.address).observers & sync_.unfinished_threads;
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
  ThreadSets& sets = sync_.undo_log.modify(sets_);
  sets.spinning.erase(thread);
  sets.confirmed.erase(thread);
  sets.without_objects.erase(thread);
}

}  // namespace heddle::runtime
