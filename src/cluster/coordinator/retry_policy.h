// Decides, for one program, which worker runs a blocked range again, and when.
//
// A blocked range goes to other workers until enough of them have failed on it. It is then
// abandoned. If a cause was transient, the abandoned ranges are freed again with exponential
// backoff. The failures of a worker that fails on most schedules do not count. A cause that cannot
// depend on the worker needs no second attempt, and at the root it abandons every pass.
#pragma once

#include <map>
#include <set>

#include "cluster/run/control_protocol.h"

namespace heddle {

// The workers that may yet retry a blocked schedule.
struct RetryCandidates {
  std::vector<std::string_view> names;
  size_t live_count = 0;  // The others are configured or were seen, and may return.
};

class RetryPolicy {
 public:
  void record_lease(const std::string& worker_name, const v1::LeaseReport& lease, int64_t now_ms);

  // The candidates that recently failed on a large share of the schedules. It is empty if that
  // looks like a fault of the program.
  std::set<std::string> list_failing_workers(const RetryCandidates& candidates,
                                             int64_t now_ms) const;

  // Returns the parts of `blocked_range` that another worker is to try, and abandons the others.
  std::vector<KeyRange> plan_retries(PassId pass, const KeyRange& blocked_range,
                                     const RetryCandidates& candidates,
                                     const std::set<std::string>& failing_workers);
  // Whether `worker_name` has already failed to run the blocked `range`.
  bool has_attempted_range(PassId pass, const std::string& worker_name,
                           const KeyRange& range) const;
  std::set<std::string> list_attempting_workers(PassId pass, const KeyRange& range) const;

  const RangeSet& get_abandoned_ranges(PassId pass) const;
  // Whether any pass of `max_length` has an abandoned range.
  bool has_abandoned_range(uint32_t max_length) const;

  // In these two, `age_ms` is a time that a pause or a clock jump does not advance.
  // Call this when every key is covered or abandoned. Returns whether the abandoned ranges of the
  // passes of `sweep_length` get a further round of attempts, and frees them once that is due. The
  // rounds end when `stored_count` has not grown for a retry period.
  bool retry_abandoned_ranges(uint32_t sweep_length, uint64_t stored_count, int64_t age_ms);
  // Call this while other keys are open, since a deadline may end the run before its other work.
  void retry_ranges_during_work(int64_t age_ms);

 private:
  struct PassAttempts {
    std::map<std::string, RangeSet> ranges_by_worker;  // The leases that had a blocked schedule.
    RangeSet abandoned;
    RangeSet final_ranges;  // The leases whose blocked schedules no other worker could run.
    int64_t transient_failure_count = 0;  // Among those leases.

    bool has_retryable_range() const { return transient_failure_count > 0 && !abandoned.empty(); }
  };

  struct RetryPeriod {
    uint64_t stored_count = 0;
    int64_t start_age_ms = 0;
    int64_t last_retry_ms = 0;  // Since start_age_ms.
  };

  const PassAttempts& get_attempts(PassId pass) const;

  std::map<PassId, PassAttempts> attempts_;
  std::map<std::string, int64_t> failure_times_ms_;  // By worker name.
  bool has_executed_schedule_ = false;
  bool is_root_blocked_ = false;  // On any worker.
  std::optional<RetryPeriod> retry_period_;
  std::optional<int64_t> early_retry_age_ms_;  // When retry_ranges_during_work next frees ranges.
  int64_t early_retry_delay_ms_ = 0;
};

}  // namespace heddle
