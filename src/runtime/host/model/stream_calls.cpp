#include "runtime/host/model/stream_calls.h"

#include <algorithm>
#include <utility>

#include "runtime/guest/state.h"

namespace heddle::runtime {

void StreamCalls::reset_stream(uint64_t address, ThreadId thread) {
  Stream* stream = undo_log_.allocate<Stream>();
  *stream = {.publication_count = publication_counts_[thread]};
  undo_log_.modify(streams_by_address_[address]) = stream;
  undo_log_.insert_thread(recent_openers_, thread);
}

uint8_t StreamCalls::add_call(const Call& call) {
  Stream* const& entry = streams_by_address_[call.stream_address];
  if (entry == nullptr) reset_stream(call.stream_address, call.thread);
  Stream& stream = undo_log_.modify(*entry);
  if (stream.first_user == ThreadSet::kEnd) stream.first_user = call.thread;
  if (!stream.is_shared && call.thread != stream.first_user) {
    stream.is_shared = true;
    stream.sharing_step = call.step;
    if (stream.has_unscheduled_calls) undo_log_.modify(has_reached_loop_limit_) = 1;
  }
  const uint8_t reply = call.is_alone ? kUnscheduledCallsFlag : 0;
  if (stream.is_shared) return reply | kSharedStreamFlag;

  ++stream.call_count;
  const uint32_t max_loop_iterations = guest_configuration.settings.max_loop_iterations;
  const bool is_exposed =
      call.is_exposed || stream.publication_count != publication_counts_[call.thread];
  // Another thread may use an exposed stream only in a schedule that has such a preemption.
  const bool keeps_preemptions = is_exposed && stream.exposed_call_count++ <= max_loop_iterations;
  if (is_exposed && !keeps_preemptions) stream.limited_step = call.step;
  if (call.is_step && !keeps_preemptions) private_steps_.push_front(undo_log_, {call.step, entry});
  if (stream.call_count < kPrivateStepsPerIteration * max_loop_iterations) return reply;
  stream.call_count = stream.exposed_call_count = 0;
  stream.has_unscheduled_calls = true;
  return kUnscheduledCallsFlag;
}

bool StreamCalls::has_reached_loop_limit(const Prefix& prefix) const {
  for (const auto& [step, stream] : private_steps_) {
    if (!stream->is_shared || step != stream->limited_step) continue;
    const auto entry =
        std::ranges::upper_bound(prefix, stream->limited_step, {}, &PrefixEntry::step);
    if (entry != prefix.end() && entry->step <= stream->sharing_step) return true;
  }
  return has_reached_loop_limit_ != 0;
}

void StreamCalls::remove_private_switch_points(std::vector<SwitchPointSpan>& spans) const {
  std::vector<uint32_t> steps;
  for (const auto& [step, stream] : private_steps_) {
    if (!stream->is_shared) steps.push_back(step);
  }
  if (steps.empty()) return;
  std::ranges::reverse(steps);
  const std::vector<SwitchPointSpan> all_spans = std::exchange(spans, {});
  spans.reserve(all_spans.size() + steps.size());
  auto next_step = steps.begin();
  for (SwitchPointSpan span : all_spans) {
    const uint32_t end = span.first_step + span.step_count;
    const auto keep_steps_before = [&](uint32_t step) {
      span.step_count = step - span.first_step;
      if (span.step_count != 0) spans.push_back(span);
      span.first_step = step + 1;
    };
    if (span.is_preemption && span.kind <= ChoiceKind::kStall) {
      // These spans ascend.
      while (next_step != steps.end() && *next_step < span.first_step) ++next_step;
      for (auto step = next_step; step != steps.end() && *step < end; ++step)
        keep_steps_before(*step);
    }
    keep_steps_before(end);
  }
}

}  // namespace heddle::runtime
