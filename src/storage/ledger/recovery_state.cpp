#include "storage/ledger/recovery_state.h"

#include <algorithm>

#include "storage/ledger/epoch.h"

namespace heddle {

void RecoveryState::inherit_state(const RecoveryState& previous) {
  was_caught_up_ = previous.is_caught_up();
  was_catalog_caught_up_ = previous.is_catalog_caught_up();
}

size_t RecoveryState::count_peers(MergeState PeerProgress::*part,
                                  bool MergeState::*condition) const {
  return std::ranges::count_if(peers_, condition, part);
}

bool RecoveryState::forms_majority(MergeState PeerProgress::*part) const {
  return std::ranges::all_of(peers_, &PeerProgress::has_finished_round) &&
         count_peers(part, &MergeState::has_merged) + 1 >= get_majority_count(peers_.size() + 1);
}

// A peer that is not caught up may have lost its disk too, so it counts only with all others.
bool RecoveryState::has_caught_up(MergeState PeerProgress::*part) const {
  if (!forms_majority(part)) return false;
  const size_t merged_count = count_peers(part, &MergeState::has_merged);
  const size_t caught_up_count = count_peers(part, &MergeState::has_merged_caught_up_peer);
  return caught_up_count >= get_majority_count(peers_.size() + 1) || merged_count == peers_.size();
}

}  // namespace heddle
