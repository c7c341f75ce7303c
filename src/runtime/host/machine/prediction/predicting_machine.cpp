// The calls of the scheduler. witnesses.cpp has the end of a schedule.

#include "runtime/host/machine/prediction/predicting_machine.h"

#include "runtime/host/detect/stack_lifetime.h"

namespace heddle::runtime {
namespace {

// The highest byte of the first word that a call adds to the hash.
enum CallTag : uint64_t {
  kStepTag = uint64_t{1} << 56,
  kTimeTag = uint64_t{2} << 56,
  kClockTag = uint64_t{3} << 56,
  kSkippedStoresTag = uint64_t{4} << 56,
  kReadTag = uint64_t{5} << 56,
  kWriteTag = uint64_t{6} << 56,
  kSegmentTag = uint64_t{7} << 56,
  kGuardTag = uint64_t{8} << 56,
  kValueTag = uint64_t{9} << 56,
  kAccessTag = uint64_t{10} << 56,
  kHighValueTag = uint64_t{11} << 56,
  kPagesTag = uint64_t{12} << 56,
};

constexpr int kSizeShift = 48;

// `hint` only helps to select a response, for which the lower half of the hash is the key.
void add_hinted_word(SequenceHash& calls, uint64_t word, uint64_t hint) {
  calls.add_hash({word + hint, word});
}

void add_value(SequenceHash& calls, uint64_t tagged_word, Word value) {
  const auto low = static_cast<uint64_t>(value);
  if (const auto high = static_cast<uint64_t>(value >> 64); high != 0) {
    calls.add_words(kHighValueTag, high);
  }
  calls.add_words(tagged_word, low);
}

const SegmentResult kFailedPrediction{.request = {{.service = Service::kNeedsReplay}}};

}  // namespace

void PredictingMachine::continue_from_checkpoint(bool is_predicted) {
  is_predicted_ = is_predicted;
  if (!is_recording_) return;
  undo_log_.modify(schedule_);
  undo_log_.modify(get_state());
  step_log_.continue_from_checkpoint();
}

void PredictingMachine::forget_schedules() {
  real_machine_.for_each_entry([](SegmentEntry& entry) { entry.outline.reset(); });
  witnesses_ = decltype(witnesses_)();
  last_outlines_ = {};
  step_log_.forget_saved_steps();
  words_.clear();
  responses_.clear();
  arena_.clear();
}

void PredictingMachine::begin_step(ThreadId thread) {
  if (!is_recording_) return;
  if (thread != schedule_.thread) {
    schedule_.thread = thread;
    schedule_.thread_count = std::max(schedule_.thread_count, thread + 1);
    undo_log_.modify(threads_[thread]);
  }
  ThreadState& state = threads_[thread];
  const uint32_t number = ++state.step_count;
  state.calls.add_word(kStepTag | uint64_t{thread} << 32 | happens_before_.get_time(thread));
  std::vector<uint32_t>& step_indexes = logs_[thread].step_indexes;
  if (number == step_indexes.size()) step_indexes.resize(2 * size_t{number});
  step_indexes[number] = schedule_.step_count++;
  if (!is_predicted_) step_log_.add_step({thread, number});
}

// The race filter depends on which fenced write a stale read observes. The deviation's index does
// not identify the store, since the candidates depend on the order of independent steps.
void PredictingMachine::record_skipped_stores(uint32_t store_count) {
  if (is_recording_) get_state().calls.add_word(kSkippedStoresTag | store_count);
}

inline void PredictingMachine::add_clock(ThreadState& state) {
  if (state.time != happens_before_.get_time(schedule_.thread) ||
      state.clock.values != happens_before_.get_clock(schedule_.thread).values) {
    add_changed_clock(state);
  }
}

// The other threads' histories are not needed for exactness. They make the hash differ wherever the
// acquired data may, so that a lookup rarely returns a wrong response.
void PredictingMachine::add_changed_clock(ThreadState& state) {
  const ThreadId thread = schedule_.thread;
  if (const uint32_t time = happens_before_.get_time(thread); time != state.time) {
    std::vector<uint64_t>& histories = logs_[thread].histories;
    if (time > histories.size()) histories.resize(2 * size_t{time});
    for (; state.time < time; ++state.time) histories[state.time] = state.calls.get_value().low;
    state.calls.add_word(kTimeTag | time);
  }
  const VectorClock& clock = happens_before_.get_clock(thread);
  if (clock.values == state.clock.values) return;
  clock.for_each_difference(state.clock, [&](ThreadId other) {
    if (other == thread) return;
    const uint32_t time = clock.get_time(other);
    const uint64_t history = time < threads_[other].time ? logs_[other].histories[time]
                                                         : threads_[other].calls.get_value().low;
    add_hinted_word(state.calls, kClockTag | uint64_t{other} << 32 | time, history);
  });
  state.clock = clock;
}

inline Response* PredictingMachine::find_response(ThreadState& state) {
  const uint64_t key = state.calls.get_value().low;
  if (!is_predicted_)
    return state.last_response = &responses_.find_or_add_response(state.last_response, key);
  if (schedule_.is_unpredictable != 0) return nullptr;
  state.last_response = responses_.find_response(state.last_response, key);
  if (state.last_response == nullptr) schedule_.is_unpredictable = 1;
  return state.last_response;
}

Response* PredictingMachine::find_guarded_response(ThreadState& state, auto read_value) {
  Response* response = find_response(state);
  for (const ResponseGuard* guard = response != nullptr ? response->segment.guards : nullptr;
       guard != nullptr;) {
    const uint64_t value = read_value(*guard);
    if (value == guard->value) {
      guard = guard->next;
      continue;
    }
    state.calls.add_word(kGuardTag | guard->word->address);
    state.calls.add_word(value);
    response = find_response(state);
    guard = response != nullptr ? response->segment.guards : nullptr;
  }
  return response;
}

const SegmentResult& PredictingMachine::run_segment(ThreadId thread, const Context& context,
                                                    Word reply) {
  if (!is_recording_) return run_real_segment(thread, context, reply);
  ThreadState& state = get_state();
  add_clock(state);
  if (state.last_result == nullptr || !has_equal_words(context, state.last_result->context)) {
    state.calls.add_hash(hash_content(&context, sizeof context));
  }
  add_value(state.calls, kSegmentTag, reply);
  return is_predicted_ ? predict_segment(state) : execute_segment(state, context, reply);
}

// For a witness, fused steps are one step with one segment.
const SegmentResult& PredictingMachine::run_fused_steps(ThreadId thread, const Context& context,
                                                        const FusionPlan& plan) {
  begin_step(thread);
  real_machine_.set_fusion_plan(&plan);
  const SegmentResult& result = run_segment(thread, context, FusionRunner::hash_plan(plan));
  real_machine_.set_fusion_plan(nullptr);
  return result;
}

inline const SegmentResult& PredictingMachine::run_real_segment(ThreadId thread,
                                                                const Context& context,
                                                                Word reply) {
  const SegmentResult& result = real_machine_.run_segment(thread, context, reply);
  is_segment_verified_ = real_machine_.is_segment_verified();
  return result;
}

// A step mostly waits for memory, so the later outlines and summaries are fetched in two stages.
inline void PredictingMachine::link_outline(SegmentOutline& outline) {
  ++outline_count_;
  SegmentOutline* earlier =
      std::exchange(last_outlines_[outline_count_ % last_outlines_.size()], &outline);
  if (earlier != nullptr && earlier->later_outline != &outline) earlier->later_outline = &outline;
  prefetch_line(outline.later_outline);
  const SegmentOutline* middle =
      last_outlines_[(outline_count_ + last_outlines_.size() / 2) % last_outlines_.size()];
  if (!is_predicted_ || middle == nullptr || middle->later_outline == nullptr) return;
  const SegmentOutline& next = *middle->later_outline;
  prefetch_bytes(next.summary, sizeof(SegmentResult) + kLineSize - 1);
  if (next.stack_accesses != nullptr)
    prefetch_bytes(&next.stack_accesses->other_owner_count, kLineSize + 1);
}

inline const SegmentResult& PredictingMachine::predict_segment(ThreadState& state) {
  const Response* response = find_guarded_response(state, [&](const ResponseGuard& guard) {
    return words_.predict_value(*guard.word, guard.bit_mask).value_or(guard.value);
  });
  if (response == nullptr) return kFailedPrediction;
  SegmentOutline& outline = *response->segment.outline;
  link_outline(outline);
  prefetch_bytes(response + 8, 2 * kLineSize);  // Successive responses are mostly adjacent.
  if (outline.writes != nullptr) words_.apply_segment_writes(outline.writes, response->key);
  state.last_result = &outline.summary->result;
  state.last_written_value = outline.last_written_value;
  state.calls.add_hash(outline.hash);
  return outline.summary->result;
}

const SegmentResult& PredictingMachine::execute_segment(ThreadState& state, const Context& context,
                                                        Word reply) {
  is_in_segment_ = true;
  const SegmentResult& result = run_real_segment(schedule_.thread, context, reply);
  is_in_segment_ = false;
  const auto [entry, protection_change] = real_machine_.get_last_segment();
  if (entry == nullptr || is_fault(result.request) ||
      result.request.header.service >= Service::kHang) {
    schedule_.is_unpredictable = 1;
    return result;
  }
  SegmentOutline& outline = get_outline(*entry, result);
  link_outline(outline);
  list_tracked_writes(segments_[schedule_.segment_count++] = {{schedule_.thread, state.step_count},
                                                              entry,
                                                              &store_response(state, outline),
                                                              &outline,
                                                              protection_change});
  // Both have the same context and request, and the entry's are in the CPU's cache.
  state.last_result = &result == &entry->result ? &result : &outline.summary->result;
  state.last_written_value = outline.last_written_value;
  state.calls.add_hash(outline.hash);

  step_log_.add_access({{.outline = &outline}, 0, LoggedAccess::Kind::kSegment});
  if (const PageRange pages = protection_change.pages; pages.size() != 0) {
    step_log_.add_range({pages.begin * kPageSize, pages.end * kPageSize}, true);
  }
  return result;
}

// A result that is not the entry's own has watched accesses, whose stacks may vary.
SegmentOutline& PredictingMachine::get_outline(SegmentEntry& entry, const SegmentResult& result) {
  if (entry.outline != nullptr && &result == &entry.result) return *entry.outline;
  const SegmentSummary& summary = responses_.summarize_segment(schedule_.thread, result);
  if (entry.outline == nullptr || entry.outline->summary != &summary) {
    entry.outline.reset(
        &arena_.store_object(SegmentOutline{.summary = &summary,
                                            .hash = summary.hash,
                                            .last_written_value = summary.last_written_value,
                                            .stack_accesses = summary.result.memoized_accesses,
                                            .entry = &entry}));
  }
  return *entry.outline;
}

Response& PredictingMachine::store_response(ThreadState& state, SegmentOutline& outline) {
  const MemoryImage& inputs = real_machine_.get_last_segment().entry->inputs;
  // The segment has run, so this is wrong for bits that it has written without reading them. That
  // only makes a later prediction fail.
  const auto read_value = [&](const ResponseGuard& guard) {
    Word value = guard.value;
    real_machine_.read_word(guard.word->address, TrackedWords::kWordSize, value);
    return inputs.overwrite_word({guard.word->address, guard.bit_mask}, value & guard.bit_mask);
  };
  for (const auto original = std::pair(state.calls, state.last_response);;
       std::tie(state.calls, state.last_response) = original) {
    Response& response = *find_guarded_response(state, read_value);
    const SegmentOutline* other = response.segment.outline;
    if (other == &outline) return response;
    const std::optional<MemoryImage::Difference> difference =
        other != nullptr && other->entry != nullptr ? inputs.find_difference(other->entry->inputs)
                                                    : std::nullopt;
    if (!difference) {
      response.segment.outline = &outline;
      return response;
    }
    ResponseGuard** end = &response.segment.guards;
    while (*end != nullptr) end = &(*end)->next;
    const auto [address, bit_mask] = difference->selector;
    *end = &arena_.store_object(
        ResponseGuard{&words_.track_word(address), bit_mask, difference->other_value});
  }
}

void PredictingMachine::list_tracked_writes(ExecutedSegment& segment) {
  SegmentOutline& outline = *segment.outline;
  segment.tracked_word_count = words_.get_word_count();
  if (outline.tracked_word_count != segment.tracked_word_count) {
    outline.writes = words_.list_writes(segment.entry->outputs, segment.protection_change,
                                        outline.writes, outline.tracked_word_count);
    outline.tracked_word_count = segment.tracked_word_count;
  }
  segment.writes = outline.writes;
}

bool PredictingMachine::read_word(uint64_t address, uint32_t size, Word& value) {
  return is_active() ? read_recorded_word(address, size, value)
                     : real_machine_.read_word(address, size, value);
}

[[gnu::noinline]] bool PredictingMachine::read_recorded_word(uint64_t address, uint32_t size,
                                                             Word& value) {
  ThreadState& state = get_state();
  const bool has_hint =
      state.last_result != nullptr && address == state.last_result->request.object;
  add_hinted_word(state.calls, kReadTag ^ uint64_t{size} << kSizeShift ^ address,
                  has_hint ? *state.last_written_value : 0);
  if (!kGuestMemory.contains(address) ||
      (!is_predicted_ && !real_machine_.read_word(address, size, value))) {
    schedule_.is_unpredictable = 1;
    return false;
  }
  Response* response = find_response(state);
  if (response == nullptr) return false;
  if (is_predicted_) {
    value = std::bit_cast<Word>(response->value);
  } else {
    response->value = std::bit_cast<decltype(response->value)>(value);
    step_log_.add_range({address, address + size}, false);
  }
  add_value(state.calls, kValueTag, value);
  return true;
}

bool PredictingMachine::probe_word(uint64_t address, uint32_t size, Word& value) {
  return is_recording_ ? probe_tracked_word(address, size, value)
                       : real_machine_.read_word(address, size, value);
}

[[gnu::noinline]] bool PredictingMachine::probe_tracked_word(uint64_t address, uint32_t size,
                                                             Word& value) {
  const uint64_t shift = 8 * (address % TrackedWords::kWordSize);
  TrackedWord* word = is_predicted_ ? words_.find_word(address) : &words_.track_word(address);
  if (word != nullptr && shift + 8 * size <= 64) {
    words_.mark_probed(*word);
    if (!is_predicted_) return real_machine_.read_word(address, size, value);
    if (const auto bits = words_.predict_value(*word, kAllBits >> (64 - 8 * size) << shift)) {
      value = *bits >> shift;
      return true;
    }
  }
  schedule_.is_unpredictable = 1;
  return !is_predicted_ && real_machine_.read_word(address, size, value);
}

bool PredictingMachine::write_word(const WordWrite& write) {
  return is_active() ? write_recorded_word(write) : real_machine_.write_word(write);
}

[[gnu::noinline]] bool PredictingMachine::write_recorded_word(const WordWrite& write) {
  ThreadState& state = get_state();
  add_value(state.calls, kWriteTag ^ uint64_t{write.size} << kSizeShift ^ write.address,
            write.value);
  if (state.last_result != nullptr && write.address == state.last_result->request.object) {
    undo_log_.modify(*state.last_written_value) = combine_hashes(write.value, write.value >> 64);
  }
  if (!kGuestMemory.contains(write.address) ||
      (!is_predicted_ && !real_machine_.write_word(write))) {
    schedule_.is_unpredictable = 1;
    return false;
  }
  if (is_predicted_) {
    words_.apply_host_write(write);
  } else {
    step_log_.add_range({write.address, write.address + write.size}, true);
  }
  return true;
}

void PredictingMachine::record_checked_access(const PageAccess& access) {
  if (!is_active()) return;
  ThreadState& state = get_state();
  add_clock(state);
  if (access.bytes.is_whole_page()) {
    state.calls.add_words(
        kPagesTag | uint64_t{access.page} << 8 | static_cast<uint64_t>(access.kind),
        access.page_count);
  } else {
    state.calls.add_hash(hash_access(access));
  }
  log_stack_access(access.get_bounds(), access.kind);
}

void PredictingMachine::record_checked_word(WordAccess access) {
  if (!is_active()) return;
  ThreadState& state = get_state();
  add_clock(state);
  state.calls.add_word(kAccessTag | access.get_bits());
  log_stack_access(access.get_range(), access.get_kind());
}

// The filter does not record the end of a frame, so it leaves later accesses unordered with it.
inline void PredictingMachine::log_stack_access(AddressRange range, AccessKind kind) {
  if (!is_predicted_ && kThreadAreas.get_range().contains(range.begin)) {
    step_log_.add_range(range, are_conflicting(kind, AccessKind::kRead));
  }
}

void PredictingMachine::load_memory(AddressRange range) {
  if (is_active() && !is_in_query_) schedule_.is_unpredictable = 1;
  real_machine_.load_memory(range);
}

bool PredictingMachine::begin_query(uint64_t query_hash, uint64_t& result) {
  if (!is_active()) return real_machine_.begin_query(query_hash, result);
  ThreadState& state = get_state();
  state.calls.add_word(query_hash);
  if (is_predicted_) {
    const Response* response = find_response(state);
    state.calls.add_word(result = response != nullptr ? response->value[0] : 0);
    return true;
  }
  is_in_query_ = !real_machine_.begin_query(query_hash, result);
  if (!is_in_query_) store_query(result);
  return !is_in_query_;
}

void PredictingMachine::end_query(uint64_t result) {
  real_machine_.end_query(result);
  if (std::exchange(is_in_query_, false)) store_query(result);
}

void PredictingMachine::store_query(uint64_t result) {
  ThreadState& state = get_state();
  state.calls.add_word(find_response(state)->value[0] = result);
  for (const TapeEvent& input : real_machine_.get_query_inputs()) {
    if (input.get_kind() == TapeEvent::kReturnAddresses) {
      step_log_.add_access(
          {{input.get_value()}, input.get_argument(), LoggedAccess::Kind::kReturnAddresses});
    } else {
      step_log_.add_range({input.get_argument(), input.get_value()}, false);
    }
  }
}

}  // namespace heddle::runtime
