#include "execution/executor/expected_deaths.h"

#include <algorithm>

#include "search/schedule/restriction.h"

namespace heddle {
namespace {

// A schedule has fewer children than this.
constexpr size_t kMaxSiteCount = kMaxThreadCount;

// A race or a memory error is a bug by itself, and says nothing about the parent's checks.
bool has_failed(const runtime_api::ScheduleResult& result) {
  return result.summary.has_failed_check ||
         std::ranges::any_of(result.findings, [](const runtime_api::RawFinding& finding) {
           return finding.kind == Outcome::kCrash || finding.kind == Outcome::kDeadlock ||
                  finding.kind == Outcome::kHang;
         });
}

bool needs_store_steps(const runtime_api::ScheduleResult& root) {
  return root.summary.has_sharing_child &&
         ((root.summary.restriction_mask & kKillRestriction) != 0 ||
          std::ranges::count(root.findings, Outcome::kHang, &runtime_api::RawFinding::kind) != 0);
}

}  // namespace

bool may_depend_on_death_rules(const runtime_api::ScheduleResult& result) {
  return result.death_site != 0 || result.summary.has_sharing_child;
}

runtime_api::DeathRules find_death_rules(const RootRunner& run_root) {
  runtime_api::DeathRules candidates;
  runtime_api::ScheduleResult root = run_root(candidates);
  for (;; root = run_root(candidates)) {
    if (!candidates.has_store_steps && needs_store_steps(root)) {
      candidates.has_store_steps = true;
    } else if (root.death_site != 0 && candidates.expected_sites.size() < kMaxSiteCount) {
      candidates.expected_sites.push_back(root.death_site);
    } else {
      break;
    }
  }
  // The root cannot be judged, so its refusal is the verdict.
  if (root.summary.status == runtime_api::ScheduleStatus::kRefused) return candidates;
  runtime_api::DeathRules rules{{}, 0, candidates.has_store_steps};
  if (has_failed(root)) return rules;
  for (const uint64_t site : candidates.expected_sites) {
    const runtime_api::ScheduleResult control =
        run_root({candidates.expected_sites, site, candidates.has_store_steps});
    if (control.summary.status == runtime_api::ScheduleStatus::kExecuted && has_failed(control))
      rules.expected_sites.push_back(site);
  }
  return rules;
}

}  // namespace heddle
