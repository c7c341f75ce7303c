// The constants that determine how a coordinator schedules work, and the relations between them.
// None of them can change a result.
#pragma once

#include <cstddef>
#include <cstdint>

#include "cluster/run/control_protocol.h"

namespace heddle {

struct SchedulingTuning {
  struct Rounds {
    int64_t period_ms = 250;
    // A round costs about 3 us per slot and program, so this spacing limits rounds to 12% of a
    // core.
    int64_t items_per_ms = 40;
    int64_t free_ranges_per_item = 4;
    // Plans of a run are this far apart per unfinished program with an estimate.
    double plan_interval_per_program_ms = 0.1;
    // A round evaluates this many waiting programs of a run more than the cluster has slots.
    size_t extra_evaluated_program_count = 32;
  } rounds;

  struct Batches {
    // A run with this many programs uses batches if it has fewer slots; with a deadline, any does.
    size_t min_program_count = 32;
    size_t min_program_count_with_spare_slots = 256;
    // Each batch costs two heartbeats and one write, so it grows with the size of the cluster.
    double min_duration_ms = 500;
    double duration_per_slot_ms = 2;
    size_t max_item_count = 256;
    size_t max_leases_per_item = 16;
    // A longer unit gets slots of its own, which can split it.
    double max_unit_ms = 1'000;
    // A program of unknown size gets this part of its equal share of the run, within the limits.
    double first_item_share = 0.25;
    double min_budget_ms = 100;
    double max_budget_ms = 2'000;
    // An item is cancelled after the equal share, within these limits, or after this many mean
    // items if that is longer.
    double min_timeout_ms = 5'000;
    double max_timeout_ms = 10'000;
    double mean_items_per_timeout = 10;
    // The schedules that a tree is assumed to have if its root has timed out.
    double schedules_per_timed_out_tree = 10;
    // A worker whose batches fail this often in a row, while another's succeed, waits for the next.
    uint32_t max_failures_in_a_row = 3;
    int64_t worker_exclusion_ms = 5'000;
  } batches;

  struct Pieces {
    // The shortest piece grows with the number of busy slots, which bounds the rate of grants, and
    // so that of urgent heartbeats and of chunks, whatever the size of the cluster.
    int64_t min_duration_ms = 5;
    int64_t max_grants_per_ms = 1;
    // A lower pass is split into pieces of this duration before a higher pass gets a slot.
    int64_t coarse_duration_ms = 1'000;
    // A lower pass preempts a higher one only for this much work per slot.
    int64_t preemption_duration_ms = 2'000;
    // The same for a pass of a higher prefix length, since each length is a result by itself.
    int64_t length_preemption_duration_ms = 250;
    // Both are at least this many schedules, since each piece first replays its ancestors.
    double min_coarse_schedule_count = 8;
    int64_t min_startups_if_cold = 4;
    // Slots stop waiting for a split if its worker is silent this long.
    int64_t split_timeout_ms = kHeartbeatIntervalMs + 250;
    // Another coordinator that has not sent a planned grant after this time has a different plan.
    int64_t deferral_timeout_ms = 1'000;
  } pieces;

  struct Passes {
    int max_open_count = 3;
    // A higher pass waits this long for the size of a range in a lower one.
    int64_t estimate_timeout_ms = 2'000;
    // Chains need about two grants per subtree, so they are used for subtrees of this mean
    // duration.
    int64_t min_chained_subtree_ms = 500;
    int64_t min_pieces_per_chained_subtree = 3;
    // A subtree of few slow schedules has little to share, and would need a lease of its own.
    double min_chained_schedule_count = 8;
    int64_t chain_warm_up_ms = 10'000;
    // A sweep that ends this soon is not interrupted for deepening passes.
    double min_interrupted_sweep_ms = 500;
    // A longer prefix length 1 may take the whole deadline, so samples run beside it.
    double min_sampled_first_length_ms = 10'000;
  } passes;

  struct Estimates {
    int64_t prediction_retry_delay_ms = 1'000;
    int64_t first_probe_delay_ms = 3'000;
    int64_t min_probed_duration_ms = 30'000;
    // A smaller program is not worth the probes that would only correct its rank.
    double min_planned_core_ms = 3'000;
    // Fewer probes often miss the size by a factor of two, so up to 3% of the time goes to reach
    // this.
    double sufficient_probe_count = 120;
    int64_t min_budget_ms = 300;
    int64_t max_budget_ms = 6'000;
  } estimates;

  struct Placement {
    // A large program weighs at most this many times the median program of its run, until its
    // remaining work is at most max_trusted_extrapolation times the work that it has done. With the
    // cap alone, most slots would reach the largest program late, and run only short chains.
    double max_weight_ratio = 4;
    double max_trusted_extrapolation = 50;
    // A busy slot moves within a run only if the load per slot differs by this factor, and the
    // receiving program has this much work left per slot.
    double imbalance_ratio = 2;
    double min_rebalanced_work_ms = 10'000;
    // Nor does it move once its program has had this much time per slot. Its cache is then full,
    // the estimates vary with each subtree, and a program that finishes gives its slots away.
    double max_rebalanced_service_ms = 15'000;
    // A program whose slots finish it within this many executor starts is the last to get more.
    double nearly_finished_startup_count = 20;
    // Beside other runs, a run gets a slot for each work_per_slot_ms of its remaining work.
    // Estimates from cold executors can be 20 times too high, so the core time that the run has
    // used bounds the count.
    double work_per_slot_ms = 1'000;
    double max_initial_slot_count = 16;
    double min_service_per_added_slot_ms = 2'500;
    double max_service_per_added_slot_ms = 4'000;
    // The limits of PlacementRun::time_slice_ms.
    int64_t min_time_slice_ms = 1'000;
    int64_t max_time_slice_ms = 30'000;
  } placement;

  struct Retries {
    size_t max_workers_per_schedule = 3;
    // If this many workers fail and none runs any schedule, the program is at fault.
    size_t max_failing_workers_without_success = 8;
    int64_t worker_exclusion_ms = 60'000;
    // A schedule that has failed on too few workers waits this long for an absent one.
    int64_t absent_worker_timeout_ms = 600'000;
    int64_t period_ms = 60'000;
    int64_t first_delay_ms = 1'000;
    int64_t first_delay_during_work_ms = 10'000;
    // Each failed lease stores a chunk, so a costly round of attempts is repeated less often.
    int64_t delay_per_failure_ms = 100;
  } retries;

  struct Checks {
    // Of the busy time in the run's other chunks. It is below 1%, since a cost is known only later.
    double time_share = 0.009;
    double min_duration_ms = 50;
    double max_duration_ms = 2'000;
    double trial_duration_ms = 4'000;
    size_t max_running_count = 16;
    int64_t report_timeout_ms = kCheckTimeoutMs + 5'000;
    size_t sampled_range_count = 256;  // For trials.
    uint32_t min_sampled_record_count = 32;
    size_t max_queued_conflict_count = 64;
    uint32_t max_conflicts_per_program = 2;
    // No investigation starts once the trials have taken this long, plus the share of the checks.
    double trial_budget_ms = 60'000;
    // A run that has no other work waits this long for its investigations.
    int64_t max_seal_delay_ms = 60'000;
  } checks;

  struct Lifecycle {
    int64_t refresh_interval_ms = 1'000;
    // The time in which the workers report the leases of an inherited run.
    int64_t recovery_time_ms = 2'500;
    int64_t flush_timeout_ms = 3'000;
    // With fail_fast, the passes get this long to reach a bug that a sample has found, since their
    // example is the simplest one and the same in each run.
    int64_t sampled_bug_delay_ms = 60'000;
    int64_t transition_retry_delay_ms = 500;
    // A failed attempt to stop or seal a run is reported for this long.
    int64_t failure_memory_ms = 10'000;
    // A run that the catalog's copy has shown this soon after a refresh counts as just started.
    int64_t max_observation_delay_ms = 2'000;
    int64_t catalog_refresh_interval_ms = 1'000;
    // Shorter than a client's timeout, so that the client learns the cause.
    int64_t ledger_timeout_ms = 4'000;
  } lifecycle;
};

inline constexpr SchedulingTuning kTuning;

// A held heartbeat is answered by a periodic round.
static_assert(kTuning.rounds.period_ms <= kHeartbeatIntervalMs / 4);
static_assert(kTuning.pieces.split_timeout_ms >= kHeartbeatIntervalMs + kTuning.rounds.period_ms);
static_assert(kTuning.pieces.deferral_timeout_ms > kTuning.rounds.period_ms);
// A slot that a lower pass has preempted must get a piece of that pass.
static_assert(kTuning.pieces.preemption_duration_ms > kTuning.pieces.coarse_duration_ms);
static_assert(kTuning.pieces.length_preemption_duration_ms > kTuning.pieces.min_duration_ms);
static_assert(kTuning.batches.max_budget_ms >= 2 * kTuning.batches.max_unit_ms);
static_assert(kTuning.batches.min_timeout_ms > 2 * kTuning.batches.max_budget_ms);
static_assert(kTuning.estimates.min_budget_ms <= kTuning.estimates.max_budget_ms);
static_assert(kTuning.placement.min_service_per_added_slot_ms <=
              kTuning.placement.max_service_per_added_slot_ms);
static_assert(kTuning.retries.max_workers_per_schedule <=
              kTuning.retries.max_failing_workers_without_success);
static_assert(kTuning.retries.first_delay_ms < kTuning.retries.period_ms);
static_assert(kTuning.lifecycle.recovery_time_ms > kMaxReconnectBackoffMs + kHeartbeatIntervalMs);
static_assert(kTuning.lifecycle.flush_timeout_ms > kLastSampleTimeoutMs + kHeartbeatIntervalMs);
static_assert(kTuning.lifecycle.failure_memory_ms >
              kTuning.lifecycle.ledger_timeout_ms + kTuning.lifecycle.transition_retry_delay_ms);
static_assert(kTuning.lifecycle.max_observation_delay_ms >
              kTuning.lifecycle.catalog_refresh_interval_ms);

}  // namespace heddle
