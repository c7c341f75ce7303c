#include "runtime/host/shadow/access_union.h"

#include <gtest/gtest.h>

namespace heddle::runtime {
namespace {

uint64_t hash_union(std::initializer_list<PageAccess> accesses) {
  static AccessUnion access_union;
  for (const PageAccess& access : accesses) access_union.add_access(access);
  return access_union.take_hash();
}

TEST(AccessUnionTest, HashDependsOnlyOnTheBytes) {
  using enum AccessKind;
  const uint64_t low_mask = 0xff;
  const uint64_t high_mask = ~low_mask;
  const PageAccess low_bytes{7, kRead, {1, &low_mask}};
  const PageAccess high_bytes{7, kWrite, {1, &high_mask}};
  EXPECT_EQ(hash_union({low_bytes, high_bytes, low_bytes}), hash_union({{7, kFree, {1}}}));
  EXPECT_EQ(hash_union({{8, kRead, {kAllBits}}, low_bytes, {7, kWrite, {kAllBits}}}),
            hash_union({{7, kRead, {kAllBits}, 2}}));
  EXPECT_NE(hash_union({{1, kRead, {kAllBits}, 6}, low_bytes}),
            hash_union({{1, kRead, {kAllBits}, 6}, high_bytes}));
  EXPECT_NE(hash_union({{7, kRead, {1}}}), hash_union({{7, kRead, {2}}}));
}

}  // namespace
}  // namespace heddle::runtime
