#include "runtime/scheduler/fairness.h"

namespace heddle::runtime {
namespace {

struct PollLimit {
  uint32_t total_count;
  uint32_t same_object_count;
};

// Lower limits give smaller trees for spins, but take more bounded loops for spins.
constexpr std::array<PollLimit, 2> kPollLimits{{{128, 16}, {2048, 256}}};

}  // namespace

ThreadSet Fairness::select_schedulable(ThreadId previous_thread, const ThreadSet& enabled) {
  if (yielded_threads_.empty() && pending_yield_ == kNone) return enabled;
  for (ThreadId thread : yielded_threads_) {
    Window& window = windows_[thread];
    const bool is_unchanged = enabled == previously_enabled_ &&
                              window.scheduled.contains(previous_thread) &&
                              !window.higher_priority.contains(previous_thread);
    if (is_unchanged) continue;
    undo_log_.modify(window);
    window.higher_priority.erase(previous_thread);
    window.scheduled.insert(previous_thread);
    window.always_enabled = window.always_enabled & enabled;
    if (thread == previous_thread) {
      window.disabled_by_thread = window.disabled_by_thread | (previously_enabled_ - enabled);
    }
  }
  if (enabled != previously_enabled_) undo_log_.modify(previously_enabled_) = enabled;

  if (pending_yield_ != kNone) {
    Window& window = undo_log_.modify(windows_[previous_thread]);
    ThreadSet starved = (window.always_enabled | window.disabled_by_thread) - window.scheduled;
    if (pending_yield_ == kToAll) starved = starved | enabled;
    starved.erase(previous_thread);
    window = {.always_enabled = enabled, .higher_priority = window.higher_priority | starved};
    undo_log_.modify(yielded_threads_).insert(previous_thread);
    undo_log_.modify(pending_yield_) = kNone;
  }

  ThreadSet schedulable = enabled;
  const ThreadSet candidates = yielded_threads_ & enabled;
  for (ThreadId thread : candidates) {
    if (!(windows_[thread].higher_priority & enabled).empty()) schedulable.erase(thread);
  }
  return schedulable;
}

void Fairness::note_poll(SyncObject& object) {
  undo_log_.modify(series_);
  undo_log_.modify(object.use_counts);
  bool is_polling = false;
  for (size_t index = 0; index < series_.size(); ++index) {
    PollSeries& series = series_[index];
    UseCount& use = object.use_counts[index];
    use = {series.number, use.series == series.number ? use.count + 1 : 1};
    is_polling |= ++series.poll_count > kPollLimits[index].total_count &&
                  use.count > kPollLimits[index].same_object_count;
  }
  if (is_polling) note_polling();
}

ThreadSet Fairness::find_starved_threads(ThreadId previous_thread, const ThreadSet& enabled) {
  const ThreadSet starved = unscheduled_threads_ & enabled;
  undo_log_.modify(unscheduled_threads_) = unscheduled_threads_ | enabled;
  unscheduled_threads_.erase(previous_thread);
  return starved;
}

void Fairness::note_thread_switch(ThreadId thread) {
  if (unscheduled_threads_.contains(thread)) undo_log_.modify(unscheduled_threads_).erase(thread);
  for (size_t index = 0; index < series_.size(); ++index) restart_series(index);
}

void Fairness::request_yield(YieldKind kind) {
  if (kind > pending_yield_) undo_log_.modify(pending_yield_) = kind;
}

void Fairness::restart_series(size_t index) {
  PollSeries& series = series_[index];
  if (series.poll_count != 0) undo_log_.modify(series) = {series.number + 1, 0};
}

}  // namespace heddle::runtime
