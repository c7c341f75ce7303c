#include <gtest/gtest.h>

#include "storage/ledger/open_action.h"
#include "storage/ledger/recovery_state.h"

namespace heddle {
namespace {

constexpr uint64_t kMebibyte = uint64_t{1} << 20;

TEST(OpenActionTest, StoreThatMayLackWritesIsSalvagedOnlyIfTheCopyFits) {
  StoreCondition store{.used_bytes = 10 * kMebibyte, .reserve_bytes = 8 * kMebibyte};
  EXPECT_EQ(choose_open_action(store), OpenAction::kOpen);
  store.may_lack_writes = true;
  store.available_bytes = 100 * kMebibyte;
  EXPECT_EQ(choose_open_action(store), OpenAction::kSalvage);
  --store.available_bytes;
  EXPECT_EQ(choose_open_action(store), OpenAction::kKeepFiles);
  store.has_kept_files = true;
  EXPECT_EQ(choose_open_action(store), OpenAction::kOpen);
  store.has_kept_files = false;
  store.uncompressed_bytes = 12 * kMebibyte;
  store.available_bytes = 64 * kMebibyte;
  EXPECT_EQ(choose_open_action(store), OpenAction::kSalvage);
  --store.available_bytes;
  EXPECT_EQ(choose_open_action(store), OpenAction::kOpenReadOnly);
  EXPECT_EQ(choose_open_action({.has_damaged_log = true}), OpenAction::kSalvage);
}

TEST(RecoveryStateTest, PeersThatAreNotCaughtUpCountOnlyAllTogether) {
  RecoveryState recovery(4);
  std::vector<PeerProgress>& peers = recovery.get_peers();
  for (const size_t index : {0, 1, 2}) peers[index].objects.record_merge(index > 0);
  EXPECT_FALSE(recovery.is_serving());
  for (PeerProgress& peer : peers) peer.has_finished_round = true;
  EXPECT_TRUE(recovery.is_serving());
  EXPECT_FALSE(recovery.is_caught_up());

  RecoveryState with_third_caught_up_peer = recovery;
  with_third_caught_up_peer.get_peers()[0].objects.record_merge(true);
  EXPECT_TRUE(with_third_caught_up_peer.is_caught_up());
  peers[3].objects.record_merge(false);
  EXPECT_TRUE(recovery.is_caught_up());
  EXPECT_FALSE(recovery.is_catalog_caught_up());
}

}  // namespace
}  // namespace heddle
