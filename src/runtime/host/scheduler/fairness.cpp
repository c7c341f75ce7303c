#include "runtime/host/scheduler/fairness.h"

namespace heddle::runtime {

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

ThreadSet Fairness::find_starved_threads(ThreadId previous_thread, const ThreadSet& enabled) {
  const ThreadSet starved = unscheduled_threads_ & enabled;
  undo_log_.modify(unscheduled_threads_) = unscheduled_threads_ | enabled;
  unscheduled_threads_.erase(previous_thread);
  return starved;
}

void Fairness::note_thread_switch(ThreadId thread) {
  if (unscheduled_threads_.contains(thread)) undo_log_.modify(unscheduled_threads_).erase(thread);
}

void Fairness::request_yield(YieldKind kind) {
  if (kind > pending_yield_) undo_log_.modify(pending_yield_) = kind;
}

}  // namespace heddle::runtime
