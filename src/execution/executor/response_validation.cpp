#include "execution/executor/response_validation.h"

#include <algorithm>

namespace heddle {
namespace {

// The wire format copies bytes, and reading a bool other than 0 or 1 is undefined behavior.
bool are_valid_booleans(const auto&... values) {
  return ((reinterpret_cast<const unsigned char&>(values) <= 1) && ...);
}

bool is_valid_step(const runtime_api::Step& step) {
  return step.thread < ThreadSet::kEnd && are_valid_booleans(step.is_forced, step.is_preemption);
}

bool is_valid_finding(const runtime_api::RawFinding& finding) {
  return finding.kind != Outcome::kPass && finding.kind <= Outcome::kUseAfterFree &&
         finding.sites.size() <= size_t{2} * ThreadSet::kEnd;
}

bool are_valid_switch_points(const Prefix& prefix, const runtime_api::ScheduleResult& result) {
  uint64_t next_step = 0;
  for (const ForcedSwitch& forced : prefix) {
    if (forced.step < next_step || forced.thread >= ThreadSet::kEnd) return false;
    next_step = uint64_t{forced.step} + 1;
  }
  for (const SwitchPointSpan& span : result.switch_points) {
    if (span.first_step < next_step || span.step_count == 0 || span.alternatives.empty() ||
        !are_valid_booleans(span.is_preemption)) {
      return false;
    }
    next_step = uint64_t{span.first_step} + span.step_count;
  }
  return next_step <= result.summary.step_count && result.summary.preemption_count <= prefix.size();
}

bool is_valid_result(const Prefix& prefix, const runtime_api::ScheduleResult& result) {
  const runtime_api::ScheduleSummary& summary = result.summary;
  return summary.status <= runtime_api::ScheduleStatus::kNeedsRerun &&
         are_valid_booleans(summary.reached_step_limit, summary.fairness_excluded_choice,
                            summary.is_reused, summary.modified_files) &&
         std::ranges::all_of(result.steps, is_valid_step) &&
         std::ranges::all_of(result.findings, is_valid_finding) &&
         (summary.status != runtime_api::ScheduleStatus::kExecuted ||
          are_valid_switch_points(prefix, result));
}

}  // namespace

bool is_valid_response(const runtime_api::BatchRequest& request,
                       const runtime_api::BatchResponse& response) {
  if (response.results.empty() || response.results.size() > request.prefixes.size()) return false;
  for (size_t index = 0; index < response.results.size(); ++index) {
    const runtime_api::ScheduleResult& result = response.results[index];
    const bool is_sample = request.sample.depth != 0;
    if (!is_valid_result(is_sample ? result.sampled_prefix : request.prefixes[index], result)) {
      return false;
    }
  }
  return true;
}

}  // namespace heddle
