// Follows a guide: the steps of an earlier schedule, with some of its switches removed. The new
// schedule may have other steps, so a step is identified by its thread, operation and object, and
// by how often that thread has done the same before.
#pragma once

#include <algorithm>
#include <array>
#include <map>
#include <span>
#include <tuple>
#include <utility>
#include <vector>

#include "runtime/host/scheduler/scheduler.h"

namespace heddle::runtime {

class GuidedSampler {
 public:
  // The steps before `first_step` have run.
  GuidedSampler(const runtime_api::Guide& guide, uint32_t first_step) : guide_(guide) {
    if (first_step != 0 && first_step <= guide.steps.size()) {
      next_choice_ = std::max(next_choice_, guide.steps[first_step - 1].next_choice);
    }
    next_indexes_.fill(kNoIndex);
    successors_.resize(guide.steps.size());
    for (uint32_t index = guide.steps.size(); index-- > first_step;) {
      const runtime_api::GuideStep& step = guide.steps[index];
      successors_[index] = std::exchange(next_indexes_.at(step.thread), index);
      indexes_by_key_[{step.thread, step.operation, step.object}].push_back(index);
    }
  }

  // Returns an enabled thread, or one whose next step in the guide is a possible stall.
  ThreadId choose_thread(const StepOptions& options) const {
    using enum runtime_api::GuideChoice;
    if (next_choice_ == kDefault || (next_choice_ == kFreeSwitch && options.is_preemptive)) {
      return options.default_thread;
    }
    ThreadSet candidates = options.enabled;
    for (const ThreadId thread : options.stalls) {
      const auto deviations = find_deviations(thread);
      if (!deviations.empty() && deviations.front().choice == Choice(ChoiceKind::kStall, thread)) {
        candidates.insert(thread);
      }
    }
    ThreadId earliest = options.default_thread;
    for (const ThreadId thread : candidates) {
      if (next_indexes_[thread] < next_indexes_[earliest]) earliest = thread;
    }
    return earliest;
  }

  // The deviations to try if `thread` runs `step`. They are valid until the next call.
  std::span<const PrefixEntry> prepare_deviations(ThreadId thread, uint32_t step) {
    deviations_.clear();
    for (const PrefixEntry& entry : find_deviations(thread))
      deviations_.push_back({step, entry.choice});
    return deviations_;
  }

  void record_step(const runtime_api::Step& step) {
    next_choice_ = guide_.unknown_step_choice;
    const auto entry = indexes_by_key_.find({step.thread, step.operation, step.object});
    if (entry == indexes_by_key_.end() || entry->second.empty()) return;
    const uint32_t index = entry->second.back();
    entry->second.pop_back();
    next_choice_ = guide_.steps[index].next_choice;
    next_indexes_[step.thread] = std::max(next_indexes_[step.thread], successors_[index]);
  }

 private:
  static constexpr uint32_t kNoIndex = UINT32_MAX;

  std::span<const PrefixEntry> find_deviations(ThreadId thread) const {
    const uint32_t index = next_indexes_[thread];
    return {std::ranges::lower_bound(guide_.deviations, index, {}, &PrefixEntry::step),
            std::ranges::upper_bound(guide_.deviations, index, {}, &PrefixEntry::step)};
  }

  const runtime_api::Guide& guide_;
  std::vector<uint32_t> successors_;  // By guide step: the next one of its thread.
  // The guide steps that have not run, in descending order.
  std::map<std::tuple<ThreadId, runtime_api::OperationKind, uint64_t>, std::vector<uint32_t>>
      indexes_by_key_;
  std::array<uint32_t, ThreadSet::kEnd> next_indexes_{};  // By thread: its next guide step.
  runtime_api::GuideChoice next_choice_ = runtime_api::GuideChoice::kFreeSwitch;
  Prefix deviations_;
};

}  // namespace heddle::runtime
