#include "runtime/host/machine/merge/merging_machine.h"

#include <utility>

#include "runtime/guest/sync/threads.h"
#include "runtime/host/detect/stack_lifetime.h"

namespace heddle::runtime {

MergingMachine::MergingMachine(UndoLog& undo_log, const HappensBefore& happens_before)
    : undo_log_(undo_log), happens_before_(happens_before) {}

void MergingMachine::start_tracking(Detector& detector, const Request& request) {
  detector_ = &detector;
  take_snapshot(detector);
  record_arrival(0, request);
}

const SegmentResult& MergingMachine::run_segment(ThreadId thread, const Context& context,
                                                 Word reply) {
  if (mode_ != Mode::kPredict) {
    if (is_recording() && traces_.is_full()) mark_inexact();
    return is_recording() ? record_event(thread, context, make_event_key(thread, reply))
                          : MemoizingMachine::run_segment(thread, context, reply);
  }
  const Event* event =
      state_.is_inexact ? nullptr : traces_.find_event(make_event_key(thread, reply), words_);
  if (event == nullptr) return request_replay("an event that has not been recorded");
  for (const WordModel::Bytes& bytes : event->overwritten_bytes) words_.forget_bytes(bytes);
  append_event(thread, *event);
  return event->result;
}

EventKey MergingMachine::make_event_key(ThreadId thread, Word reply) {
  const VectorClock& clock = happens_before_.get_clock(thread);
  std::array<uint64_t, 2 * kMaxThreadCount + 2> history;
  size_t size = 0;
  history[size++] = uint64_t{std::exchange(has_written_word_, false)} << 63 |
                    uint64_t{thread} << 32 | happens_before_.get_time(thread);
  for (ThreadId other = 0; other < state_.thread_count; ++other) {
    const uint32_t time = clock.get_time(other);
    if (other == thread || time == 0) continue;
    history[size++] = uint64_t{other} << 32 | time;
    history[size++] = to_address(get_event_at(other, time));
  }
  return {reply, last_events_[thread], hash_bytes(history.data(), size * sizeof history[0])};
}

const SegmentResult& MergingMachine::record_event(ThreadId thread, const Context& context,
                                                  const EventKey& key) {
  const StackTrace* start_frames =
      accessed_stacks_.contains(thread) ? detector_->find_frames(thread, context) : nullptr;
  const size_t unmapped_count = get_memory().get_unmapped_ranges().size();
  const SegmentResult& result = MemoizingMachine::run_segment(thread, context, key.reply);
  const RaceFilter::Accessor accessor{thread, happens_before_.get_time(thread), false};
  check_accesses(accessor, result.machine_accesses);
  if (const auto& ranges = get_memory().get_unmapped_ranges(); ranges.size() != unmapped_count) {
    const PageAccess unmapping{
        ranges.back().begin, AccessKind::kWrite, {kAllBits}, ranges.back().size()};
    check_accesses(accessor, {&unmapping, 1});
  }
  check_reported_accesses(accessor, result);
  check_lifetime_changes(accessor, context, start_frames, result);

  Event event{key,
              {.context = result.context,
               .request = result.request,
               .has_shared_write = result.has_shared_write}};
  for (const PageAccess& access : result.machine_accesses) {
    if (access.kind == AccessKind::kRead) {
      words_.list_observed_bytes(access, event.observed_bytes);
    } else {
      words_.list_overwritten_bytes(access, event.overwritten_bytes);
      note_stack_access(shared_stacks_, thread, access.page * kPageSize);
    }
  }
  for (const WordModel::Bytes& bytes : event.overwritten_bytes) words_.forget_bytes(bytes);

  const Request& request = result.request;
  event.initial_value = record_arrival(thread, request);
  if (state_.is_inexact) return result;
  if (request.header.service == Service::kNone && !shared_stacks_.contains(thread)) {
    event.stack_hash = Machine::hash_stack_top(thread, result.context);
  }
  append_event(thread, *traces_.intern_event(std::move(event)));
  return result;
}

// The arrival counts as a read, so no plain write can change the object while the thread waits.
Word MergingMachine::record_arrival(ThreadId thread, const Request& request) {
  const uint32_t size = request.header.size;
  if (size == 0) return 0;
  Word value = 0;
  if (!WordModel::is_within_word(request.object, size) ||
      !MemoizingMachine::read_word(request.object, size, value)) {
    mark_inexact();
    return 0;
  }
  check_word_access({thread, happens_before_.get_time(thread), false}, AccessKind::kAtomicRead,
                    {request.object, request.object + size});
  note_stack_access(accessed_stacks_, thread, request.object);
  return words_.initialize_value(request.object, size, value);
}

void MergingMachine::append_event(ThreadId thread, const Event& event) {
  if (thread >= state_.thread_count) undo_log_.modify(state_).thread_count = thread + 1;
  undo_log_.modify(last_events_[thread]) = &event;
  undo_log_.modify(get_event_at(thread, happens_before_.get_time(thread))) = &event;
  const Request& request = event.result.request;
  if (request.header.size != 0)
    words_.initialize_value(request.object, request.header.size, event.initial_value);
}

bool MergingMachine::read_word(uint64_t address, uint32_t size, Word& value) {
  if (mode_ != Mode::kPredict) return MemoizingMachine::read_word(address, size, value);
  if (!WordModel::is_within_word(address, size) || !words_.read_value(address, size, value))
    mark_inexact();
  return true;
}

bool MergingMachine::write_word(const WordWrite& write) {
  has_written_word_ = true;
  if (mode_ != Mode::kOff && !state_.is_inexact)
    words_.write_value(write.address, write.size, write.value);
  if (is_recording()) {
    check_word_access({write.thread, write.time, false}, AccessKind::kAtomicWrite,
                      {write.address, write.address + write.size});
    note_stack_access(shared_stacks_, write.thread, write.address);
  }
  return mode_ == Mode::kPredict || MemoizingMachine::write_word(write);
}

void MergingMachine::load_memory(AddressRange range) {
  if (mode_ == Mode::kPredict) mark_inexact();
  MemoizingMachine::load_memory(range);
}

uint64_t MergingMachine::hash_stack_top(ThreadId thread, const Context& context) {
  if (mode_ == Mode::kPredict) return last_events_[thread]->stack_hash;
  return Machine::hash_stack_top(thread, context);
}

void MergingMachine::note_stack_comparison(ThreadId thread) {
  if (mode_ == Mode::kPredict && shared_stacks_.contains(thread)) mark_inexact();
}

void MergingMachine::certify_recorded_trace() {
  if (is_recording()) traces_.add_trace(get_last_events());
}

bool MergingMachine::is_prediction_exact() const {
  return !state_.is_inexact && traces_.contains_trace(get_last_events());
}

void MergingMachine::clear_traces() {
  traces_ = {};
  has_new_shared_stack_ = false;
}

void MergingMachine::check_accesses(const RaceFilter::Accessor& accessor,
                                    std::span<const PageAccess> accesses) {
  conflict_filter_.add_accesses(accessor, accesses);
  if (!conflict_filter_.get_suspects().empty()) mark_inexact();
  conflict_filter_.get_suspects().clear();
}

// The detector also sees accesses that the machine code does not make, such as a free. Two of its
// verdicts depend on an order that no clock shows: after a fenced write, and on another's stack.
void MergingMachine::check_reported_accesses(const RaceFilter::Accessor& accessor,
                                             const SegmentResult& result) {
  const auto check_access = [&](const PageAccess& access) {
    if ((access.kind == AccessKind::kRead || access.kind == AccessKind::kWrite) &&
        (find_other_owner(accessor.thread, access.page * kPageSize) ||
         words_.has_written_bytes(access))) {
      note_stack_access(accessed_stacks_, accessor.thread, access.page * kPageSize);
      check_accesses(accessor, {&access, 1});
    }
  };
  std::ranges::for_each(result.accesses, check_access);
  if (const Request& request = result.request; request.header.service == Service::kFreePages) {
    check_access({request.object / kPageSize,
                  AccessKind::kWrite,
                  {kAllBits},
                  static_cast<uint64_t>(request.value) / kPageSize});
  }
}

// Whether another thread's access is a use after return depends on the owner's frames. So a
// segment writes the bytes whose lifetime it starts or ends.
void MergingMachine::check_lifetime_changes(const RaceFilter::Accessor& accessor,
                                            const Context& start, const StackTrace* start_frames,
                                            const SegmentResult& result) {
  const auto check_write = [&](AddressRange range) {
    while (range.size() != 0) {
      const PageAccess access = take_page_access(AccessKind::kWrite, range, undo_log_);
      check_accesses(accessor, {&access, 1});
    }
  };
  const ThreadId thread = accessor.thread;
  auto [low, high] = std::minmax(
      {get_dead_range(thread, &start).end, get_dead_range(thread, &result.context).end});
  if (start_frames != nullptr) {
    if (const StackTrace* end_frames = detector_->find_frames(thread, result.context)) {
      high = std::max(high, find_common_frame(*start_frames, *end_frames).upper_stack_pointer);
    }
  }
  check_write({low, high});
  if (result.request.header.service != Service::kEndThread) return;
  check_write({high, get_stack_range(thread).end});
  check_write(get_static_tls_range(thread));
}

void MergingMachine::check_word_access(const RaceFilter::Accessor& accessor, AccessKind kind,
                                       AddressRange range) {
  const PageAccess access = make_line_access(kind, range, *undo_log_.allocate<uint64_t>());
  check_accesses(accessor, {&access, 1});
}

void MergingMachine::note_stack_access(ThreadSet& owners, ThreadId accessor, uint64_t address) {
  const std::optional<ThreadId> owner = find_other_owner(accessor, address);
  if (!owner || owners.contains(*owner) || !get_stack_range(*owner).contains(address)) return;
  owners.insert(*owner);
  has_new_shared_stack_ = true;
}

}  // namespace heddle::runtime
