#include "runtime_api/result_limit.h"

#include <gtest/gtest.h>

namespace heddle::runtime_api {
namespace {

struct ByteCounter : FieldVisitor<ByteCounter> {
  size_t byte_count = 0;

  void transfer_bytes(const void* /*data*/, size_t size) { byte_count += size; }
  void transfer_size(const auto& /*sequence*/) { byte_count += sizeof(uint32_t); }
};

TEST(ResultLimit, RefusesOnlyAResultThatMayNotFitIntoAMessage) {
  ScheduleResult result{{.status = ScheduleStatus::kExecuted}};
  result.switch_points.reserve(kMaxSpanCount + 1);
  result.switch_points.resize(kMaxSpanCount);
  refuse_oversized_result(result);
  EXPECT_EQ(result.summary.status, ScheduleStatus::kExecuted);
  ByteCounter counter;
  counter(result);
  EXPECT_LT(counter.byte_count, kMaxMessageBytes);

  result.switch_points.emplace_back();
  refuse_oversized_result(result);
  EXPECT_EQ(result.summary.status, ScheduleStatus::kRefused);
  EXPECT_TRUE(result.detail.ends_with("set max_switch_step"));
  EXPECT_TRUE(result.switch_points.empty());
}

}  // namespace
}  // namespace heddle::runtime_api
