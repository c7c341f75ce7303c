#include "runtime/host/model/page_aliases.h"

namespace heddle::runtime {

void PageAliases::add_mapping(AddressRange addresses, uint64_t file_id, uint64_t offset,
                              const MoveHandler& handle_move) {
  const uint64_t offset_distance = offset - addresses.begin;
  // Once the spare addresses are exhausted, the next remove_mapping fails.
  const uint64_t spare_address =
      std::exchange(next_spare_address_, next_spare_address_ + addresses.size());
  const uint64_t spare_distance =
      next_spare_address_ <= kSpareCanonicalAddresses.end ? spare_address - addresses.begin : 0;
  const auto older_parts = list_parts(kGuestMemory);
  for (const auto& [part, alias] : list_parts(addresses)) {
    aliases_.set_value(part, {alias.canonical_distance, file_id, offset_distance, spare_distance});
  }
  for (const auto& [older_addresses, older] : older_parts) {
    if (older.file_id != file_id) continue;
    const AddressRange older_offsets = shift_range(older_addresses, older.offset_distance);
    const AddressRange common_offsets{std::max(older_offsets.begin, offset),
                                      std::min(older_offsets.end, offset + addresses.size())};
    if (common_offsets.begin >= common_offsets.end) continue;
    const uint64_t distance = offset_distance - older.offset_distance + older.canonical_distance;
    for (const auto& [part, alias] : list_parts(shift_range(common_offsets, -offset_distance))) {
      aliases_.set_value(part, {distance, file_id, offset_distance, spare_distance});
      if (distance == alias.canonical_distance) continue;
      handle_move(shift_range(part, alias.canonical_distance), distance - alias.canonical_distance);
    }
  }
}

void PageAliases::copy_mapping(AddressRange addresses, uint64_t copy_address) {
  const auto ignore_move = [](AddressRange /*old_addresses*/, uint64_t /*distance*/) {};
  // The IDs of files are guest addresses, so a small number is a new one.
  if (!is_shared(addresses.begin)) add_mapping(addresses, get_change_count() + 1, 0, ignore_move);
  const Alias source = aliases_.get_value(addresses.begin);
  add_mapping({copy_address, copy_address + addresses.size()}, source.file_id,
              addresses.begin + source.offset_distance, ignore_move);
}

bool PageAliases::remove_mapping(AddressRange addresses) {
  for (const auto& [part, alias] : list_parts(addresses)) {
    if (alias.file_id != 0) aliases_.set_value(part, {alias.spare_distance});
  }
  return next_spare_address_ <= kSpareCanonicalAddresses.end;
}

std::vector<uint64_t> PageAliases::list_aliases(uint64_t canonical_address) const {
  std::vector<uint64_t> addresses;
  for (const auto& [range, alias] : aliases_.get_entries()) {
    for (const uint64_t distance : {alias.canonical_distance, alias.spare_distance}) {
      const uint64_t address = canonical_address - distance;
      if (distance != 0 && range.contains(address)) addresses.push_back(address);
    }
  }
  return addresses;
}

std::vector<PageAccess> PageAliases::to_canonical(std::span<const PageAccess> accesses) const {
  std::vector<PageAccess> result;
  for (const PageAccess& access : accesses) {
    const PageRange pages = access.get_pages();
    for_each_checked_part({pages.begin * kPageSize, pages.end * kPageSize}, [&](AddressRange part) {
      result.push_back(
          {part.begin / kPageSize, access.kind, access.bytes, part.size() / kPageSize});
    });
  }
  return result;
}

std::vector<std::pair<AddressRange, PageAliases::Alias>> PageAliases::list_parts(
    AddressRange addresses) const {
  std::vector<std::pair<AddressRange, Alias>> parts;
  for_each_part(addresses,
                [&](AddressRange part, const Alias& alias) { parts.emplace_back(part, alias); });
  return parts;
}

}  // namespace heddle::runtime
