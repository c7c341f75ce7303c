#include "storage/ledger/storage_map.h"

#include <algorithm>
#include <set>

#include "proto/storage.pb.h"
#include "storage/ledger/message_mapping.h"

namespace heddle {

constexpr std::string_view kStorageMapHeader = "\x01";  // The format version.

HEDDLE_MAP_STRUCT(StorageGroup, number, addresses, state, successors);
HEDDLE_MAP_STRUCT(StorageMap, version, groups);
HEDDLE_MAP_STRUCT(StoragePlacement, map, groups_by_run);

GroupNumbers merge_group_numbers(const GroupNumbers& left, const GroupNumbers& right) {
  GroupNumbers numbers;
  std::ranges::set_union(left, right, std::back_inserter(numbers));
  return numbers;
}

const StorageGroup* StorageMap::find_group(uint32_t number) const {
  const auto group = std::ranges::find(groups, number, &StorageGroup::number);
  return group == groups.end() ? nullptr : &*group;
}

StorageGroup* StorageMap::find_group(uint32_t number) {
  const auto group = std::ranges::find(groups, number, &StorageGroup::number);
  return group == groups.end() ? nullptr : &*group;
}

GroupState StorageMap::get_state(uint32_t number) const {
  const StorageGroup* group = find_group(number);
  return group == nullptr ? GroupState::kActive : group->state;
}

GroupNumbers StorageMap::list_groups(GroupState max_state) const {
  GroupNumbers numbers;
  for (const StorageGroup& group : groups) {
    if (group.state <= max_state) numbers.push_back(group.number);
  }
  return numbers;
}

GroupNumbers StorageMap::resolve_groups(const GroupNumbers& numbers) const {
  std::set<uint32_t> visited_numbers{kFirstGroupNumber};
  for (GroupNumbers pending_numbers = numbers; !pending_numbers.empty();) {
    const uint32_t number = pending_numbers.back();
    pending_numbers.pop_back();
    const StorageGroup* group = find_group(number);
    if (!visited_numbers.insert(number).second || group == nullptr) continue;
    std::ranges::copy(group->successors, std::back_inserter(pending_numbers));
  }
  GroupNumbers resolved_numbers;
  std::ranges::copy_if(
      visited_numbers, std::back_inserter(resolved_numbers),
      [this](uint32_t number) { return get_state(number) < GroupState::kRetired; });
  return resolved_numbers;
}

std::string encode_storage_map(const StorageMap& map) {
  return map.groups.empty() ? "" : encode_message<v1::StorageMap>(kStorageMapHeader, map);
}

StorageMap decode_storage_map(std::string_view bytes) {
  StorageMap map;
  if (bytes.empty()) return map;
  require_valid(bytes.starts_with(kStorageMapHeader),
                "the storage map is not in format version 1; use the Heddle version that wrote it");
  decode_message<v1::StorageMap>(bytes.substr(kStorageMapHeader.size()), map);
  return map;
}

std::string encode_storage_placement(const StoragePlacement& placement) {
  return encode_message<v1::StoragePlacement>("", placement);
}

StoragePlacement decode_storage_placement(std::string_view bytes) {
  StoragePlacement placement;
  decode_message<v1::StoragePlacement>(bytes, placement);
  return placement;
}

}  // namespace heddle
