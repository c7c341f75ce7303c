#include "runtime/host/server/prediction_policy.h"

#include <gtest/gtest.h>

namespace heddle::runtime {
namespace {

constexpr uint64_t kStepCount = 100;

struct Workload {
  int confirmed_percent;  // Of the predictions.
  int repeated_percent;   // Of the schedules, those with the segments of an earlier one.
};

// Returns the share of schedules that use prediction. One costs a third of an execution.
double measure_enabled_share(PredictionPolicy& policy, Workload workload, int schedule_count) {
  static uint64_t unique_hash = 0;
  int enabled_count = 0;
  for (int index = 0; index < schedule_count; ++index) {
    const int percentile = index * 37 % 100;
    if (policy.is_enabled()) {
      ++enabled_count;
      const bool is_confirmed = percentile < workload.confirmed_percent;
      policy.record_prediction({is_confirmed ? 1000U : 200U, kStepCount}, is_confirmed);
      if (is_confirmed) continue;
    }
    const uint64_t segments_hash = percentile < workload.repeated_percent ? 1 : unique_hash += 2;
    policy.record_execution({3000, kStepCount}, 0, segments_hash);
  }
  return static_cast<double>(enabled_count) / schedule_count;
}

TEST(PredictionPolicyTest, StaysEnabledIfPredictionsRepayRecording) {
  PredictionPolicy policy;
  EXPECT_EQ(measure_enabled_share(policy, {50, 60}, 100'000), 1);
}

TEST(PredictionPolicyTest, RunsOnlyTrialsIfRecordingCostsMoreThanPredictionsSave) {
  PredictionPolicy policy;
  const double share = measure_enabled_share(policy, {5, 90}, 100'000);
  EXPECT_GT(share, 0.01);
  EXPECT_LT(share, 0.2);
}

TEST(PredictionPolicyTest, RunsNoTrialUntilSchedulesRepeatTheirSegments) {
  PredictionPolicy policy;
  measure_enabled_share(policy, {0, 0}, 50);
  EXPECT_EQ(measure_enabled_share(policy, {10, 10}, 10'000), 0);
  EXPECT_GT(measure_enabled_share(policy, {80, 80}, 1000), 0.95);
}

}  // namespace
}  // namespace heddle::runtime
