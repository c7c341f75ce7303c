#include "storage/ledger/replica_set.h"

#include <fmt/core.h>

#include <bit>

#include "storage/ledger/catalog_record.h"

namespace heddle {

ReplicaSet::ReplicaSet(EventLoop& loop, Transport& transport, uint32_t group_number,
                       std::vector<std::string> node_names, int64_t timeout_ms)
    : transport(transport),
      group_number(group_number),
      node_names(std::move(node_names)),
      timeout_ms(timeout_ms),
      unanswered_write_bytes(get_node_count()),
      unanswered_read_counts(get_node_count()),
      scope(loop) {
  check_storage_node_count(get_node_count());
  preferred_node_index = loop.generate_random_number() % get_node_count();
}

int64_t ReplicaSet::choose_retry_delay_ms(uint32_t retry_count) const {
  const uint64_t base_ms = uint64_t{16} << std::min(retry_count, 5U);
  return static_cast<int64_t>(base_ms + scope.get_loop().generate_random_number() % base_ms);
}

Error ReplicaSet::make_quorum_error(std::string_view action,
                                    const std::vector<std::string>& node_errors) const {
  std::string message =
      fmt::format("cannot {} a majority of the {} storage nodes", action, node_names.size());
  if (group_number != kFirstGroupNumber) message += fmt::format(" of group {}", group_number);
  for (size_t node = 0; node < node_names.size(); ++node) {
    if (node_errors[node].empty()) continue;
    message += fmt::format("; {}: {}", node_names[node], node_errors[node]);
  }
  return {ErrorCode::kUnavailable, message};
}

bool ReplicaSet::is_permanent_error(const Error& error, size_t node,
                                    NodeMask& denying_nodes) const {
  // A node with peers repairs its store.
  if (error.get_code() == ErrorCode::kCorruptData) return get_node_count() == 1;
  if (error.get_code() == ErrorCode::kPermissionDenied) {
    denying_nodes |= 1U << node;
    return std::string_view(error.what()) == kStaleEpochMessage ||
           get_node_count() - std::popcount(denying_nodes) < get_majority_count(get_node_count());
  }
  return error.get_code() == ErrorCode::kInvalidInput || error.get_code() == ErrorCode::kNotFound;
}

}  // namespace heddle
