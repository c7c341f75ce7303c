// Removing an entry from a prefix shifts all later steps, so the candidates are guides, not
// prefixes. Entries are removed in blocks of halving size, as in delta debugging.
#include "execution/executor/schedule_shrinker.h"

#include <algorithm>
#include <numeric>
#include <span>
#include <utility>

namespace heddle {
namespace {

using runtime_api::Guide;
using runtime_api::GuideChoice;

// Free switches do not count toward the bound, so fewer replays are spent on them.
constexpr size_t kMaxFreeBlockCount = 32;

enum class Reduction : uint8_t {
  kAdvance,   // Remove a preemption or deviation: the thread goes on.
  kPostpone,  // Remove a preemption: the thread's steps before it join its next ones.
  kOmit,      // Remove a free switch, and leave its thread waiting for as long as possible.
  kDefault,   // Remove a free switch.
};

bool is_free_switch(const TracedSchedule& schedule, const PrefixEntry& entry) {
  return !entry.choice.is_deviation() && !schedule.steps.at(entry.step).is_preemption;
}

Prefix list_removable_entries(const TracedSchedule& schedule, Reduction reduction) {
  Prefix entries = schedule.prefix;
  std::erase_if(entries, [&](const PrefixEntry& entry) {
    return is_free_switch(schedule, entry) != (reduction >= Reduction::kOmit) ||
           (entry.choice.is_deviation() && reduction == Reduction::kPostpone);
  });
  return entries;
}

// Moves the consecutive steps of the thread that each of `preemptions` interrupts to just before
// that thread's next step.
void postpone_steps(Guide& guide, std::span<const PrefixEntry> preemptions) {
  const std::vector<runtime_api::GuideStep> steps = guide.steps;
  std::vector<uint32_t> order(steps.size());
  std::iota(order.begin(), order.end(), 0);
  for (const PrefixEntry& entry : preemptions) {
    const auto is_preempted = [&](uint32_t index) {
      return steps[index].thread == steps[entry.step - 1].thread;
    };
    const auto end = std::ranges::find(order, entry.step - 1) + 1;
    const auto begin =
        std::find_if_not(std::reverse_iterator(end), order.rend(), is_preempted).base();
    std::rotate(begin, end, std::find_if(end, order.end(), is_preempted));
  }
  const Prefix deviations = std::exchange(guide.deviations, {});
  for (uint32_t index = 0; index < order.size(); ++index) {
    guide.steps[index] = steps[order[index]];
    for (const PrefixEntry& entry : deviations) {
      if (entry.step == order[index]) guide.deviations.push_back({index, entry.choice});
    }
  }
}

// Removes the steps of the threads of `switches`, from the first of those on. The guide keeps its
// indexes: such a step becomes one of a thread that does not exist.
void omit_steps(Guide& guide, std::span<const PrefixEntry> switches) {
  ThreadSet threads;
  for (const PrefixEntry& entry : switches) threads.insert(entry.choice.get_index());
  size_t index = switches.front().step;
  while (index > 0 && threads.contains(guide.steps[index - 1].thread)) --index;
  for (; index < guide.steps.size(); ++index) {
    if (threads.contains(guide.steps[index].thread))
      guide.steps[index].thread = ThreadSet::kEnd - 1;
  }
}

Guide make_guide(const TracedSchedule& schedule, Reduction reduction,
                 std::span<const PrefixEntry> removed) {
  Guide guide{.unknown_step_choice = reduction == Reduction::kDefault ? GuideChoice::kDefault
                                                                      : GuideChoice::kFreeSwitch};
  for (const runtime_api::Step& step : schedule.steps) {
    guide.steps.push_back({step.object, step.thread, step.operation, guide.unknown_step_choice});
  }
  auto next_removed = removed.begin();
  for (const PrefixEntry& entry : schedule.prefix) {
    if (next_removed != removed.end() && *next_removed == entry) {
      ++next_removed;
      continue;
    }
    if (entry.choice.is_deviation()) guide.deviations.push_back(entry);
    if (entry.choice.get_kind() <= ChoiceKind::kStall && entry.step > 0) {
      guide.steps.at(entry.step - 1).next_choice =
          is_free_switch(schedule, entry) ? GuideChoice::kFreeSwitch : GuideChoice::kAnySwitch;
    }
  }
  if (reduction == Reduction::kPostpone) postpone_steps(guide, removed);
  if (reduction == Reduction::kOmit) omit_steps(guide, removed);
  return guide;
}

// Returns whether `schedule` became smaller. The last block goes first, since the steps after a
// finding are often irrelevant, and its removal leaves the earlier entries as they are.
bool apply_reduction(TracedSchedule& schedule, Reduction reduction,
                     const ShrinkEnvironment& environment) {
  bool is_smaller = false;
  Prefix entries = list_removable_entries(schedule, reduction);
  for (size_t block_size = entries.size(); block_size > 0;
       block_size = block_size == 1 ? 0 : std::min((block_size + 1) / 2, entries.size())) {
    if (reduction >= Reduction::kOmit && entries.size() > kMaxFreeBlockCount * block_size) break;
    for (size_t end = entries.size(); end > 0 && environment.has_time();) {
      const size_t begin = end - std::min(end, block_size);
      std::optional<TracedSchedule> candidate = environment.run_guide(
          make_guide(schedule, reduction, std::span(entries).subspan(begin, end - begin)));
      if (candidate && std::pair(candidate->preemption_count, candidate->prefix.size()) <
                           std::pair(schedule.preemption_count, schedule.prefix.size())) {
        schedule = std::move(*candidate);
        entries = list_removable_entries(schedule, reduction);
        is_smaller = true;
      }
      end = std::min(begin, entries.size());
    }
  }
  return is_smaller;
}

}  // namespace

void shrink_schedule(TracedSchedule& schedule, const ShrinkEnvironment& environment) {
  while (apply_reduction(schedule, Reduction::kAdvance, environment) ||
         apply_reduction(schedule, Reduction::kPostpone, environment) ||
         apply_reduction(schedule, Reduction::kOmit, environment) ||
         apply_reduction(schedule, Reduction::kDefault, environment)) {
  }
}

}  // namespace heddle
