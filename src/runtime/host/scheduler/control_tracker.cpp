#include "runtime/host/scheduler/control_tracker.h"

#include <algorithm>

namespace heddle::runtime {

ControlTracker::ControlTracker(Scheduler& scheduler, const runtime_api::ControlPlan& followed_plan)
    : scheduler_(scheduler),
      followed_plan_(followed_plan),
      pending_default_steps_(followed_plan.default_steps) {
  time_.apply_control_plan(followed_plan);
}

std::span<const PrefixEntry> ControlTracker::begin_step(const StepOptions& options) {
  earlier_long_jump_count_ = scheduler_.get_time_jumps().get_long_jump_count();
  default_thread_ = options.default_thread;
  default_step_ = identify_next_step(options.default_thread);
  runnable_threads_ = options.enabled | options.excluded;
  earlier_time_ns_ = scheduler_.get_sync_state().clock.get_time_ns();
  if (time_.shows_stalls_early()) {
    for (const ThreadId thread : options.stalls) {
      if (std::ranges::count(followed_plan_.long_stalls, identify_next_step(thread)) != 0) {
        time_.show_deadline(thread);
      }
    }
  }

  const Prefix& entries = followed_plan_.entries;
  const size_t begin_index =
      std::ranges::find(pending_default_steps_, default_step_) - pending_default_steps_.begin();
  size_t end_index = begin_index;
  while (end_index < entries.size() && entries[end_index].step == entries[begin_index].step) {
    pending_default_steps_[end_index++] = {};
  }
  return std::span(entries).subspan(begin_index, end_index - begin_index);
}

void ControlTracker::record_chosen_thread(ThreadId thread) {
  const SyncState& sync = scheduler_.get_sync_state();
  is_wakeup_choice_ = sync.pending_wakeup.count != 0;
  if (is_wakeup_choice_) {
    ++step_counts_by_site_hash_[default_step_.site_hash];
    return;
  }
  earlier_cpu_time_ns_ = sync.clock.get_thread_cpu_time_ns(thread);
  const StepIdentity step = last_steps_[thread] = identify_next_step(thread);
  ++step_counts_by_site_hash_[step.site_hash];
  for (size_t index = 0; index < followed_plan_.advanced_reading_count; ++index) {
    if (followed_plan_.stall_history.readings.at(index).step != step) continue;
    time_.raise_clock_offset(thread, followed_plan_.clock_lead.duration_ns);
  }

  const Request& request = scheduler_.get_thread(thread).request;
  const OperationKind kind = request.header.operation;
  if (time_.is_control_schedule() || !(is_atomic_operation(kind) || is_lock_operation(kind))) {
    return;
  }
  ThreadId& user = object_users_.try_emplace(request.object, thread).first.value();
  if (user == thread) return;
  user = ThreadSet::kEnd;
  if (kind != OperationKind::kAtomicStore) last_shared_reads_[thread] = step;
}

void ControlTracker::end_step(std::span<const PrefixEntry> prefix_entries) {
  const ThreadId thread = scheduler_.get_progress().previous_thread;
  record_segments(thread);
  if (!is_recording_) return;

  const TimeJumps& time_jumps = scheduler_.get_time_jumps();
  for (const PrefixEntry& entry : prefix_entries) {
    recorded_plan_.entries.push_back(entry);
    recorded_plan_.default_steps.push_back(default_step_);
    if (entry.choice.get_kind() == ChoiceKind::kStall &&
        time_jumps.get_long_jump_count() != earlier_long_jump_count_) {
      recorded_plan_.long_stalls.push_back(last_steps_[thread]);
      record_stall_history(thread);
    }
  }
  if (time_jumps.get_long_jump_count() != earlier_long_jump_count_) record_clock_lead(thread);
  if (!is_wakeup_choice_) {
    add_recent_step(recent_steps_by_thread_[thread]);
    if (scheduler_.get_sync_state().clock.get_thread_cpu_time_ns(thread) != earlier_cpu_time_ns_) {
      add_recent_step(recent_readings_);
      if (time_jumps.get_long_jump_count() != 0) recorded_plan_.clock_readers.insert(thread);
    }
  }
  recorded_plan_.failing_thread = thread;
  recorded_plan_.failing_step = last_steps_[thread];
  recorded_plan_.last_shared_read = last_shared_reads_[thread];
  is_recording_ = !time_jumps.has_failed_check();
}

// `thread` has run the step.
void ControlTracker::record_clock_lead(ThreadId thread) {
  const VirtualClock& clock = scheduler_.get_sync_state().clock;
  runtime_api::ClockLead& lead = recorded_plan_.clock_lead;
  if (earlier_long_jump_count_ == 0) lead.timer_thread = thread;
  // The first long stall may continue several short ones.
  lead.duration_ns = std::max(lead.duration_ns + clock.get_time_ns() - earlier_time_ns_,
                              time_.find_longest_stall_ns());
  lead.threads = lead.threads | runnable_threads_ | scheduler_.get_due_threads();
  lead.threads.erase(static_cast<ThreadId>(lead.timer_thread));
}

void ControlTracker::record_segments(ThreadId thread) {
  const runtime_api::StallHistory& history = followed_plan_.stall_history;
  const uint64_t segments_hash = time_.take_segments_hash();
  if (thread == history.thread || has_executed(history.next_step)) return;
  segments_hash_ += segments_hash;
  const OperationKind kind = scheduler_.get_thread(thread).request.header.operation;
  threads_at_lock_.erase(thread);
  if (is_lock_operation(kind) && kind != OperationKind::kSemaphoreWait &&
      scheduler_.get_time_jumps().get_long_jump_count() != 0) {
    threads_at_lock_.insert(thread);
  }
}

void ControlTracker::add_recent_step(std::deque<ExecutedStep>& steps) const {
  const ScheduleProgress& progress = scheduler_.get_progress();
  steps.push_front(
      {last_steps_[progress.previous_thread], progress.step_count - 1, progress.previous_thread});
  if (steps.size() > runtime_api::StallHistory::kMaxStepCount) steps.pop_back();
}

void ControlTracker::record_stall_history(ThreadId timer_thread) {
  runtime_api::StallHistory& history = recorded_plan_.stall_history;
  history = {default_thread_, default_step_};
  const std::deque<ExecutedStep>& steps = recent_steps_by_thread_[default_thread_];
  for (const ExecutedStep& step : steps) history.earlier_steps.push_back(step.identity);
  for (const ExecutedStep& reading : recent_readings_) {
    // The stall adds to the timer thread's clock offset, so advancing it would undo the others.
    if (reading.thread == timer_thread) continue;
    const uint64_t later_step_count = std::ranges::count_if(
        steps, [&](const ExecutedStep& step) { return step.index > reading.index; });
    history.readings.push_back({reading.identity, later_step_count});
  }
}

void ControlTracker::describe_schedule(runtime_api::ScheduleResult& result) const {
  using enum runtime_api::ControlConformance::Progress;
  result.control_plan = recorded_plan_;
  result.control_plan.first_indirect_timeout_step =
      scheduler_.get_time_jumps().get_first_indirect_timeout_step();

  runtime_api::ControlConformance& conformance =
      result.control_conformance = {.first_missed_step = first_missed_step_,
                                    .segments_hash = threads_at_lock_.empty() ? segments_hash_ : 0};
  for (size_t index = 0; index < pending_default_steps_.size(); ++index) {
    if (pending_default_steps_[index].ordinal == 0) continue;
    conformance.first_missed_step =
        std::min(conformance.first_missed_step, followed_plan_.entries[index].step);
  }
  if (!has_executed(followed_plan_.last_shared_read)) return;
  const StepIdentity& failing_step = followed_plan_.failing_step;
  const bool has_later_step =
      has_executed(failing_step) && last_steps_.at(followed_plan_.failing_thread) != failing_step;
  conformance.progress = has_later_step ? kAfterFailingStep : kAfterLastSharedRead;
}

// A wakeup choice is no operation of `thread`, so it has the stack of the thread that has
// signalled.
runtime_api::StepIdentity ControlTracker::identify_next_step(ThreadId thread) const {
  const bool is_wakeup_choice = scheduler_.get_sync_state().pending_wakeup.count != 0;
  if (is_wakeup_choice) thread = scheduler_.get_progress().previous_thread;
  const runtime_api::Stack& stack = scheduler_.get_thread_stack(thread);
  const uint64_t site_hash = hash_bytes(stack.data(), std::span(stack).size_bytes(),
                                        uint64_t{thread} * 2 + (is_wakeup_choice ? 1 : 0));
  return {site_hash, get_step_count(site_hash) + 1};
}

uint64_t ControlTracker::get_step_count(uint64_t site_hash) const {
  const auto entry = step_counts_by_site_hash_.find(site_hash);
  return entry == step_counts_by_site_hash_.end() ? 0 : entry->second;
}

}  // namespace heddle::runtime
