#include "runtime/host/scheduler/fairness.h"

#include "runtime/host/support/thread_sets.h"

namespace heddle::runtime {

ThreadSet Fairness::update_priorities(ThreadId previous_thread, const ThreadSet& enabled) {
  Window& window = windows_[previous_thread];
  if (enabled != previously_enabled_) {
    const ThreadSet disabled = previously_enabled_ - enabled;
    undo_log_.modify(previously_enabled_) = enabled;
    if (!disabled.empty()) {
      remove_from_windows(sets_.with_unscheduled, &Window::unscheduled, disabled);
    }
    if (window.yield_number != 0 && !(disabled - window.disabled_by_thread).empty()) {
      undo_log_.modify(window.disabled_by_thread) = window.disabled_by_thread | disabled;
    }
  }

  if (has_pending_yield()) {
    const ThreadSet higher_priority = list_higher_priority_threads(previous_thread, enabled);
    undo_log_.modify(window) = {enabled - make_singleton(previous_thread),
                                {},
                                higher_priority,
                                ++undo_log_.modify(yield_count_)};
    undo_log_.modify(sets_);
    if (!window.unscheduled.empty()) sets_.with_unscheduled.insert(previous_thread);
    if (!higher_priority.empty()) sets_.with_lower_priority.insert(previous_thread);
    undo_log_.modify(pending_yield_) = Yield::kNone;
  }

  ThreadSet schedulable = enabled;
  const ThreadSet candidates = sets_.with_lower_priority & enabled;
  for (ThreadId thread : candidates) {
    if (!(windows_[thread].higher_priority & enabled).empty()) schedulable.erase(thread);
  }
  return schedulable;
}

bool Fairness::will_be_excluded(ThreadId thread, const ThreadSet& enabled) const {
  return enabled.contains(thread) &&
         !(list_higher_priority_threads(thread, enabled) & enabled).empty();
}

void Fairness::restore_priority(ThreadId thread) {
  undo_log_.modify(pending_yield_) = Yield::kNone;
  undo_log_.modify(windows_[thread].higher_priority) = {};
  undo_log_.modify(sets_).with_lower_priority.erase(thread);
}

void Fairness::record_scheduled_thread(ThreadId thread) {
  // Only a yield adds a thread to a window.
  if (yield_counts_at_switch_[thread] == yield_count_) return;
  undo_log_.modify(yield_counts_at_switch_[thread]) = yield_count_;
  const ThreadSet scheduled = make_singleton(thread);
  remove_from_windows(sets_.with_unscheduled, &Window::unscheduled, scheduled);
  remove_from_windows(sets_.with_lower_priority, &Window::higher_priority, scheduled);
}

void Fairness::remove_from_windows(ThreadSet& owners, ThreadSet Window::*member,
                                   const ThreadSet& threads) {
  for (ThreadId owner : owners) {
    ThreadSet& members = windows_[owner].*member;
    if ((members & threads).empty()) continue;
    undo_log_.modify(members) = members - threads;
    if (members.empty()) undo_log_.modify(owners).erase(owner);
  }
}

ThreadSet Fairness::list_higher_priority_threads(ThreadId thread, const ThreadSet& enabled) const {
  const Window& window = windows_[thread];
  if (!has_pending_yield()) return window.higher_priority;
  ThreadSet threads = window.higher_priority |
                      (pending_yield_ == Yield::kToAll ? enabled : window.unscheduled & enabled);
  for (ThreadId other : window.disabled_by_thread) {
    if (yield_counts_at_switch_[other] < window.yield_number) threads.insert(other);
  }
  threads.erase(thread);
  return threads;
}

}  // namespace heddle::runtime
