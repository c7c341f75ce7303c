#include "runtime/host/machine/memo/division_policy.h"

#include <gtest/gtest.h>

namespace heddle::runtime {
namespace {

constexpr uint64_t kPartCount = 20;
constexpr uint64_t kPartAccessCount = 250'000;
constexpr uint64_t kTicksPerAccess = 15;

// Notes `count` segments in which `missed_part_count` parts would miss. Returns how many of them
// the policy has divided.
int count_divided_segments(DivisionPolicy& policy, int count, uint64_t missed_part_count) {
  int divided_count = 0;
  for (int index = 0; index < count; ++index) {
    const bool is_divided = policy.divides_segments();
    divided_count += is_divided ? 1 : 0;
    const uint64_t missed_access_count =
        kPartAccessCount * (is_divided || missed_part_count == 0 ? missed_part_count : kPartCount);
    policy.record_segment({is_divided ? kPartCount : 1, kPartCount * kPartAccessCount,
                           missed_access_count,
                           missed_access_count * kTicksPerAccess * (is_divided ? 2 : 1)});
  }
  return divided_count;
}

TEST(DivisionPolicyTest, DividesLongSegmentWhosePartsRepeat) {
  DivisionPolicy policy;
  EXPECT_EQ(count_divided_segments(policy, 1000, 3), 998);
}

TEST(DivisionPolicyTest, RarelyTriesPartsThatAllMiss) {
  DivisionPolicy policy;
  const int divided_count = count_divided_segments(policy, 1000, kPartCount);
  EXPECT_GT(divided_count, 4);
  EXPECT_LT(divided_count, 20);
}

TEST(DivisionPolicyTest, StopsDividingSegmentThatNoLongerMisses) {
  DivisionPolicy policy;
  count_divided_segments(policy, 100, 3);
  EXPECT_LT(count_divided_segments(policy, 100'000, 0), 25'000);
}

}  // namespace
}  // namespace heddle::runtime
