#include "storage/ledger/epoch.h"

#include <fmt/core.h>

#include <bit>

#include "base/error.h"

namespace heddle {
namespace {

bool have_same_epoch(const std::vector<Epoch>& epochs, NodeMask nodes) {
  const Epoch& first = epochs[std::countr_zero(nodes)];
  for (NodeMask reporters = nodes; reporters != 0; reporters &= reporters - 1) {
    const Epoch& epoch = epochs[std::countr_zero(reporters)];
    if (epoch.size() != epochs.size()) return false;
    for (NodeMask members = nodes; members != 0; members &= members - 1) {
      const int member = std::countr_zero(members);
      if (epoch[member] != first[member]) return false;
    }
  }
  return true;
}

}  // namespace

bool contains_quorum(const std::vector<Epoch>& epochs, NodeMask nodes) {
  const auto majority_count = static_cast<int>(get_majority_count(epochs.size()));
  for (NodeMask subset = nodes; subset != 0; subset = (subset - 1) & nodes) {
    if (std::popcount(subset) == majority_count && have_same_epoch(epochs, subset)) return true;
  }
  return false;
}

void check_storage_node_count(size_t node_count) {
  if (node_count >= 1 && node_count <= kMaxStorageNodeCount) return;
  throw Error(ErrorCode::kInvalidInput,
              fmt::format("the cluster has {} storage nodes; configure 1 to {}", node_count,
                          kMaxStorageNodeCount));
}

}  // namespace heddle
