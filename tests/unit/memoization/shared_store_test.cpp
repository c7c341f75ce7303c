#include "runtime/host/machine/memo/shared_store.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <unistd.h>

#include <string>

namespace heddle::runtime {
namespace {

using runtime_api::kSharedCacheDescriptor;

class SharedStoreTest : public testing::Test {
 protected:
  void SetUp() override {
    const int file = memfd_create("shared_store_test", 0);
    ASSERT_EQ(ftruncate(file, runtime_api::get_lane_offset(2)), 0);
    ASSERT_EQ(dup2(file, kSharedCacheDescriptor), kSharedCacheDescriptor);
    close(file);
  }
  void TearDown() override { close(kSharedCacheDescriptor); }

  static SharedStore open_lane(uint64_t lane) {
    lseek(kSharedCacheDescriptor, static_cast<off_t>(runtime_api::get_lane_offset(lane)), SEEK_SET);
    return {};
  }

  static bool has_blob(const SharedStore& store, uint64_t location, const std::string& expected) {
    std::string blob(SharedStore::get_blob_size(location), 0);
    return store.read_blob(location, blob.data()) && blob == expected;
  }
};

TEST_F(SharedStoreTest, PeerReadsBlobOfMaximumSize) {
  SharedStore writer = open_lane(1);
  const std::string blob(SharedStore::kMaxBlobBytes, 'a');
  EXPECT_TRUE(has_blob(open_lane(0), writer.append_blob(blob), blob));
}

TEST_F(SharedStoreTest, OversizedBlobIsRejectedAndDisplacesNothing) {
  SharedStore writer = open_lane(0);
  const std::string blob(SharedStore::kBlobAlignment, 'a');
  const uint64_t location = writer.append_blob(blob);
  for (uint64_t limit : {SharedStore::kMaxBlobBytes, runtime_api::kSharedLaneBytes}) {
    ASSERT_EQ(writer.append_blob(std::string(limit + SharedStore::kBlobAlignment, 'b')), 0U);
  }
  EXPECT_TRUE(has_blob(open_lane(1), location, blob));
}

}  // namespace
}  // namespace heddle::runtime
