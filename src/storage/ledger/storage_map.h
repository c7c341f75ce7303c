// The storage groups of a cluster. docs/contributors/ledger.md has the protocol.
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

namespace heddle {

// It holds the catalog, is a group of every run, and is never drained. The cluster file names its
// nodes, so no map or list contains it.
inline constexpr uint32_t kFirstGroupNumber = 0;
inline constexpr uint32_t kMaxGroupNumber = 999;

// The state of a group only rises. Its nodes store each state too. The values are stored.
enum class GroupState : uint8_t {
  kActive = 0,
  kClosed = 1,   // It takes no new objects, and its objects are being copied to other groups.
  kRetired = 2,  // A node lists no chunks and takes no write-backs. In a map, the copy has ended.
  kErased = 3,   // Its objects are deleted.
};

using GroupNumbers = std::vector<uint32_t>;  // Ascending.

// Returns the numbers that are in `left` or `right`.
GroupNumbers merge_group_numbers(const GroupNumbers& left, const GroupNumbers& right);

struct StorageGroup {
  uint32_t number = 0;
  std::map<std::string, std::string> addresses;  // By node name.
  GroupState state = GroupState::kActive;
  GroupNumbers successors;  // From kRetired on, these and the first group have its objects.

  std::vector<std::string> list_node_names() const {
    std::vector<std::string> names;
    names.reserve(addresses.size());
    for (const auto& [name, address] : addresses) names.push_back(name);
    return names;
  }
};

struct StorageMap {
  uint64_t version = 0;              // Each change increases it.
  std::vector<StorageGroup> groups;  // Ascending. No group is ever removed.

  const StorageGroup* find_group(uint32_t number) const;
  StorageGroup* find_group(uint32_t number);
  // The state of the first group, and of an unknown one, is kActive.
  GroupState get_state(uint32_t number) const;
  // Returns the groups with at most `max_state`, without the first.
  GroupNumbers list_groups(GroupState max_state) const;
  // Returns the groups that hold the chunks of a run which lists `numbers`: the first group, and
  // `numbers` with each retired group replaced by its successors.
  GroupNumbers resolve_groups(const GroupNumbers& numbers) const;
};

// What a worker needs to choose the group of a chunk.
struct StoragePlacement {
  StorageMap map;
  std::map<std::string, GroupNumbers> groups_by_run;  // Only the runs with further groups.
};

// The decoders throw kCorruptData.
std::string encode_storage_map(const StorageMap& map);
StorageMap decode_storage_map(std::string_view bytes);  // Empty bytes are an empty map.
std::string encode_storage_placement(const StoragePlacement& placement);
StoragePlacement decode_storage_placement(std::string_view bytes);

}  // namespace heddle
