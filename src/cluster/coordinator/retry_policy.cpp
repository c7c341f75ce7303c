#include "cluster/coordinator/retry_policy.h"

#include <algorithm>

#include "cluster/coordinator/scheduling_tuning.h"

namespace heddle {

const RetryPolicy::PassAttempts& RetryPolicy::get_attempts(PassId pass) const {
  static const PassAttempts kNoAttempts;
  const auto entry = attempts_.find(pass);
  return entry == attempts_.end() ? kNoAttempts : entry->second;
}

void RetryPolicy::record_lease(const std::string& worker_name, const v1::LeaseReport& lease,
                               int64_t now_ms) {
  has_executed_schedule_ |= lease.executed_count() > 0;
  if (lease.blocked_count() == 0) return;

  PassAttempts& attempts = attempts_[get_pass_id(lease)];
  attempts.ranges_by_worker[worker_name].insert(decode_range(lease.range()));
  if (!lease.has_worker_dependent_failure()) {
    is_root_blocked_ |= lease.is_root_blocked();
    return attempts.final_ranges.insert(decode_range(lease.range()));
  }
  attempts.transient_failure_count += lease.has_transient_failure();
  if (lease.executed_count() == 0 || (lease.blocked_count() >= kMaxBlockedPerLease &&
                                      lease.executed_count() < 10 * kMaxBlockedPerLease)) {
    failure_times_ms_[worker_name] = now_ms;
  }
}

std::set<std::string> RetryPolicy::list_failing_workers(const RetryCandidates& candidates,
                                                        int64_t now_ms) const {
  std::set<std::string> failing_names;
  for (const auto& [name, time_ms] : failure_times_ms_) {
    if (now_ms - time_ms < kTuning.retries.worker_exclusion_ms &&
        std::ranges::count(candidates.names, name) > 0) {
      failing_names.insert(name);
    }
  }
  const size_t max_failing_count =
      std::clamp(candidates.live_count, kTuning.retries.max_workers_per_schedule,
                 kTuning.retries.max_failing_workers_without_success);
  if (failing_names.size() == candidates.names.size() ||
      (!has_executed_schedule_ && failure_times_ms_.size() >= max_failing_count)) {
    failing_names.clear();
  }
  return failing_names;
}

// Adjacent blocked subtrees form one range, so it is cut where any worker's attempts begin or end.
std::vector<KeyRange> RetryPolicy::plan_retries(PassId pass, const KeyRange& blocked_range,
                                                const RetryCandidates& candidates,
                                                const std::set<std::string>& failing_workers) {
  PassAttempts& attempts = attempts_[pass];
  std::set<Prefix> keys{blocked_range.begin, blocked_range.end};
  for (const auto& [name, ranges] : attempts.ranges_by_worker) {
    for (const KeyRange& attempt : ranges.get_ranges(blocked_range)) {
      keys.insert({attempt.begin, attempt.end});
    }
  }
  const size_t required_count = std::clamp<size_t>(candidates.names.size() - failing_workers.size(),
                                                   1, kTuning.retries.max_workers_per_schedule);
  std::vector<KeyRange> retries;
  for (auto key = keys.begin(); *key != blocked_range.end; ++key) {
    KeyRange range{*key, *std::next(key)};
    size_t attempt_count = 0;
    for (const auto& [name, ranges] : attempts.ranges_by_worker) {
      attempt_count += !failing_workers.contains(name) && ranges.contains(range);
    }
    if (attempt_count >= required_count || attempts.final_ranges.contains(range)) {
      attempts.abandoned.insert(range);
    } else {
      retries.push_back(std::move(range));
    }
  }
  return retries;
}

bool RetryPolicy::has_attempted_range(PassId pass, const std::string& worker_name,
                                      const KeyRange& range) const {
  const auto& ranges_by_worker = get_attempts(pass).ranges_by_worker;
  const auto ranges = ranges_by_worker.find(worker_name);
  return ranges != ranges_by_worker.end() && ranges->second.contains(range);
}

std::set<std::string> RetryPolicy::list_attempting_workers(PassId pass,
                                                           const KeyRange& range) const {
  std::set<std::string> names;
  for (const auto& [name, ranges] : get_attempts(pass).ranges_by_worker) {
    if (ranges.contains(range)) names.insert(name);
  }
  return names;
}

const RangeSet& RetryPolicy::get_abandoned_ranges(PassId pass) const {
  static const RangeSet kAllKeys = [] {
    RangeSet keys;
    keys.insert({});
    return keys;
  }();
  return is_root_blocked_ ? kAllKeys : get_attempts(pass).abandoned;
}

bool RetryPolicy::has_abandoned_range(uint32_t max_length) const {
  return std::ranges::any_of(attempts_, [&](const auto& entry) {
    return entry.first.max_length == max_length && !entry.second.abandoned.empty();
  });
}

// The sweep includes the deepening passes, so they need no retries of their own.
bool RetryPolicy::retry_abandoned_ranges(uint32_t sweep_length, uint64_t stored_count,
                                         int64_t age_ms) {
  const SchedulingTuning::Retries& tuning = kTuning.retries;
  int64_t failure_count = 0;
  for (const auto& [pass, attempts] : attempts_) {
    if (pass.max_length == sweep_length && !attempts.abandoned.empty()) {
      failure_count += attempts.transient_failure_count;
    }
  }
  if (failure_count == 0) return false;
  if (!retry_period_ || stored_count > retry_period_->stored_count) {
    retry_period_ = RetryPeriod{stored_count, age_ms};
  }
  int64_t& last_retry_ms = retry_period_->last_retry_ms;
  if (last_retry_ms >= tuning.period_ms) return false;
  const int64_t elapsed_ms = age_ms - retry_period_->start_age_ms;
  const int64_t delay_ms =
      std::max({tuning.first_delay_ms, last_retry_ms, failure_count * tuning.delay_per_failure_ms});
  if (elapsed_ms < std::min(last_retry_ms + delay_ms, tuning.period_ms)) return true;

  last_retry_ms = elapsed_ms;
  std::erase_if(attempts_, [&](const auto& entry) {
    return entry.first.max_length == sweep_length && entry.second.transient_failure_count > 0;
  });
  return true;
}

void RetryPolicy::retry_ranges_during_work(int64_t age_ms) {
  const SchedulingTuning::Retries& tuning = kTuning.retries;
  int64_t failure_count = 0;
  for (const auto& [pass, attempts] : attempts_) {
    if (attempts.has_retryable_range()) failure_count += attempts.transient_failure_count;
  }
  if (failure_count == 0) return early_retry_age_ms_.reset();
  const int64_t delay_ms = std::max(tuning.first_delay_during_work_ms, early_retry_delay_ms_);
  if (!early_retry_age_ms_) {
    early_retry_age_ms_ = age_ms + std::max(delay_ms, failure_count * tuning.delay_per_failure_ms);
  }
  if (age_ms < *early_retry_age_ms_) return;
  early_retry_age_ms_.reset();
  early_retry_delay_ms_ = 2 * delay_ms;
  std::erase_if(attempts_, [](const auto& entry) { return entry.second.has_retryable_range(); });
}

}  // namespace heddle
