#include "runtime/host/server/prediction_policy.h"

#include <gtest/gtest.h>

namespace heddle::runtime {
namespace {

// Returns the share of schedules that use prediction. Every second prediction is confirmed, and
// saves an unrecorded walk of 1,000 ticks.
double measure_enabled_share(uint64_t recorded_tick_count) {
  constexpr int kScheduleCount = 100'000;
  constexpr uint64_t kStepCount = 100;
  PredictionPolicy policy;
  int enabled_count = 0;
  for (int index = 0; index < kScheduleCount; ++index) {
    if (!policy.is_enabled()) {
      policy.note_execution({1000, kStepCount}, 0);
      continue;
    }
    const bool is_confirmed = ++enabled_count % 2 == 0;
    policy.note_prediction({100, kStepCount}, is_confirmed);
    if (!is_confirmed) policy.note_execution({recorded_tick_count, kStepCount}, 0);
  }
  return static_cast<double>(enabled_count) / kScheduleCount;
}

TEST(PredictionPolicyTest, StaysEnabledIfPredictionsRepayRecording) {
  EXPECT_GT(measure_enabled_share(1300), 0.98);
}

TEST(PredictionPolicyTest, IsDisabledIfRecordingCostsMoreThanPredictionsSave) {
  EXPECT_LT(measure_enabled_share(3000), 0.1);
}

}  // namespace
}  // namespace heddle::runtime
