#include "runtime/host/scheduler/repeated_steps.h"

#include <tsl/robin_map.h>

#include <algorithm>
#include <utility>

namespace heddle::runtime {
namespace {

void exclude_steps(const ExcludedSteps& part, std::vector<ExcludedSteps>& excluded) {
  if (!excluded.empty() && excluded.back().steps.end == part.steps.begin &&
      excluded.back().loop == part.loop) {
    excluded.back().steps.end = part.steps.end;
  } else {
    excluded.push_back(part);
  }
}

}  // namespace

void StepSites::list_repeated_steps(std::span<LoopSteps> loops,
                                    std::vector<ExcludedSteps>& excluded) const {
  if (loops.empty()) return;
  std::ranges::stable_sort(loops, {}, [](const LoopSteps& loop) { return loop.steps.begin; });
  tsl::robin_map<uint64_t, uint32_t, AddressHash> site_visit_counts;
  tsl::robin_map<uint64_t, uint32_t, AddressHash> object_visit_counts;
  std::vector<StepRange> bursts;
  for (const LoopSteps& loop : loops) {
    const uint64_t key = (uint64_t{loop.phase} * ThreadSet::kEnd + loop.thread) << 32;
    // The counts only grow, so a repeated entry stays so.
    std::array<Entry, 4> repeated_entries;
    repeated_entries.fill({ThreadSet::kEnd});
    size_t repeated_count = 0;
    const auto keeps_step = [&](const Entry& entry) {
      if (std::ranges::find(repeated_entries, entry) != repeated_entries.end()) return false;
      uint32_t& site_visit_count = site_visit_counts[key | entry.site_hash];
      if (site_visit_count < std::max(max_loop_iterations_, kMinKeptSiteVisitCount) &&
          ++object_visit_counts[key | entry.site_and_object_hash] <= max_loop_iterations_) {
        ++site_visit_count;
        return true;
      }
      repeated_entries[repeated_count++ % repeated_entries.size()] = entry;
      return false;
    };
    // The threads of a period have loops with the same steps.
    if (bursts.empty() || bursts.front().begin != loop.steps.begin ||
        bursts.back().end != loop.steps.end) {
      bursts = list_bursts(loop.steps);
    }
    for (const StepRange& burst : bursts) {
      if (entries_[burst.begin].thread != loop.thread) continue;
      for (uint32_t step = burst.begin; step < burst.end;) {
        const uint32_t begin = step;
        while (step < burst.end && !keeps_step(entries_[step])) ++step;
        if (step != begin) exclude_steps({{begin, step}, loop.loop}, excluded);
        ++step;
      }
    }
  }
}

std::vector<StepRange> StepSites::list_bursts(StepRange steps) const {
  std::vector<StepRange> bursts;
  for (uint32_t begin = steps.begin, end = begin; begin < steps.end; begin = end) {
    while (end < steps.end && entries_[end].thread == entries_[begin].thread) ++end;
    bursts.push_back({begin, end});
  }
  return bursts;
}

bool remove_switch_points(std::vector<SwitchPointSpan>& spans, std::span<ExcludedSteps> excluded,
                          std::vector<LoopId>& loops) {
  if (excluded.empty()) return false;
  bool has_removed_step = false;
  std::ranges::stable_sort(excluded, {},
                           [](const ExcludedSteps& part) { return part.steps.begin; });
  auto part = excluded.begin();
  for (const SwitchPointSpan& span : std::exchange(spans, {})) {
    const uint32_t span_end = span.first_step + span.step_count;
    for (uint32_t step = span.first_step; step < span_end;) {
      while (part != excluded.end() && part->steps.end <= std::max(step, part->steps.begin)) ++part;
      if (part != excluded.end() && part->steps.begin <= step) {
        if (std::ranges::count(loops, part->loop) == 0) loops.push_back(part->loop);
        has_removed_step = true;
        step = part->steps.end;
        continue;
      }
      const uint32_t end =
          part == excluded.end() ? span_end : std::min(span_end, part->steps.begin);
      SwitchPointSpan& kept = spans.emplace_back(span);
      kept.first_step = step;
      kept.step_count = end - step;
      step = end;
    }
  }
  return has_removed_step;
}

}  // namespace heddle::runtime
