#include "execution/executor/response_validation.h"

#include <algorithm>

#include "search/schedule/tree.h"

namespace heddle {
namespace {

// The wire format copies bytes, and reading a bool other than 0 or 1 is undefined behavior.
bool are_valid_booleans(const auto&... values) {
  return ((reinterpret_cast<const unsigned char&>(values) <= 1) && ...);
}

bool is_valid_step(const runtime_api::Step& step) {
  return step.thread < ThreadSet::kEnd && are_valid_booleans(step.is_forced, step.is_preemption);
}

bool is_valid_site(const runtime_api::FindingSite& site) {
  return are_valid_booleans(site.is_step, site.is_unsanitized);
}

bool is_valid_finding(const runtime_api::RawFinding& finding) {
  return finding.kind != Outcome::kPass && finding.kind <= kLastOutcome &&
         are_valid_booleans(finding.is_timing_assumption, finding.may_be_expected) &&
         std::ranges::all_of(finding.sites, is_valid_site) &&
         finding.sites.size() <= size_t{2} * ThreadSet::kEnd;
}

bool is_valid_time_jump(const runtime_api::TimeJump& jump) {
  return jump.cause <= runtime_api::TimeJump::Cause::kWork && jump.thread < ThreadSet::kEnd &&
         are_valid_booleans(jump.is_long);
}

bool is_valid_control_plan(const runtime_api::ControlPlan& plan) {
  return plan.default_steps.size() == plan.entries.size() &&
         plan.failing_thread < kMaxThreadCount && plan.clock_lead.timer_thread < kMaxThreadCount &&
         std::ranges::all_of(plan.entries, &Choice::is_valid, &PrefixEntry::choice);
}

bool are_valid_switch_points(const Prefix& prefix, const runtime_api::ScheduleResult& result) {
  const uint32_t step_count = result.summary.step_count;
  for (size_t index = 0; index < prefix.size(); ++index) {
    const PrefixEntry& entry = prefix[index];
    if (!entry.choice.is_valid() || entry.step >= step_count) return false;
    if (index > 0 && !entry.can_follow(prefix[index - 1])) return false;
  }
  SpanOrderChecker order(prefix);
  for (const SwitchPointSpan& span : result.switch_points) {
    if (!are_valid_booleans(span.is_preemption) || !order.add_span(span) ||
        uint64_t{span.first_step} + span.step_count > step_count) {
      return false;
    }
  }
  return result.summary.preemption_count <= prefix.size();
}

bool is_valid_result(const Prefix& prefix, const runtime_api::ScheduleResult& result) {
  const runtime_api::ScheduleSummary& summary = result.summary;
  return summary.status <= runtime_api::ScheduleStatus::kNeedsReplay &&
         are_valid_booleans(summary.reached_step_limit, summary.fairness_excluded_choice,
                            summary.reached_loop_limit, summary.has_failed_check, summary.is_reused,
                            summary.has_read_cpu_count, summary.has_batched_atomics,
                            summary.has_sharing_child) &&
         result.absent_paths.size() <= runtime_api::kMaxAbsentPathCount &&
         std::ranges::all_of(result.steps, is_valid_step) &&
         std::ranges::all_of(result.deviations, &Choice::is_valid,
                             &runtime_api::Deviation::choice) &&
         std::ranges::all_of(result.findings, is_valid_finding) &&
         std::ranges::all_of(result.time_jumps, is_valid_time_jump) &&
         is_valid_control_plan(result.control_plan) &&
         (summary.status != runtime_api::ScheduleStatus::kExecuted ||
          are_valid_switch_points(prefix, result));
}

}  // namespace

bool is_valid_response(const runtime_api::BatchRequest& request,
                       const runtime_api::BatchResponse& response) {
  if (response.results.empty() || response.results.size() > request.prefixes.size()) return false;
  for (size_t index = 0; index < response.results.size(); ++index) {
    const runtime_api::ScheduleResult& result = response.results[index];
    const bool is_sample = request.is_sampled();
    if (!is_valid_result(is_sample ? result.sampled_prefix : request.prefixes[index], result)) {
      return false;
    }
  }
  return true;
}

}  // namespace heddle
