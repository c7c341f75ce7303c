// Several mappings of one shared page are one object to the scheduler and the detectors. These see
// each access at the page's canonical address, which is that of its oldest mapping.
//
// munmap and mprotect race only with the accesses through one mapping, so the detector also sees
// each plain access at a spare address of that mapping. Later memory in its place takes the spare
// address as its canonical one, since the old one may still be in use.
//
// A schedule with aliases is not memoized, so this state is not in the undo log.
#pragma once

#include <functional>
#include <utility>

#include "runtime/host/shadow/access_set.h"
#include "runtime/host/support/interval_map.h"

namespace heddle::runtime {

class PageAliases {
 public:
  // `distance` is added to each canonical address in `old_addresses`.
  using MoveHandler = std::function<void(AddressRange old_addresses, uint64_t distance)>;

  bool empty() const { return aliases_.get_entries().empty(); }
  // Changes with each call of the next three functions that has an effect.
  size_t get_change_count() const { return aliases_.get_change_count(); }

  // `addresses` show the bytes from `offset` on of the object `file_id`, which is not 0.
  void add_mapping(AddressRange addresses, uint64_t file_id, uint64_t offset,
                   const MoveHandler& handle_move);
  // The pages at `addresses` are also mapped from `copy_address` on.
  void copy_mapping(AddressRange addresses, uint64_t copy_address);
  // Returns false if the spare addresses are exhausted.
  bool remove_mapping(AddressRange addresses);

  bool is_shared(uint64_t address) const { return aliases_.get_value(address).file_id != 0; }
  uint64_t to_canonical(uint64_t address) const {
    return address + aliases_.get_value(address).canonical_distance;
  }
  // Returns the addresses, other than itself, that have `canonical_address`, which may be a spare
  // one.
  std::vector<uint64_t> list_aliases(uint64_t canonical_address) const;

  // Calls visit(canonical addresses) for consecutive parts of `addresses`.
  void for_each_canonical_part(AddressRange addresses, auto visit) const {
    for_each_part(addresses, [&](AddressRange part, const Alias& alias) {
      visit(shift_range(part, alias.canonical_distance));
    });
  }
  // As above, with the spare addresses of shared memory.
  void for_each_own_part(AddressRange addresses, auto visit) const {
    for_each_part(addresses, [&](AddressRange part, const Alias& alias) {
      visit(
          shift_range(part, alias.file_id != 0 ? alias.spare_distance : alias.canonical_distance));
    });
  }
  // As above, with both kinds of address.
  void for_each_checked_part(AddressRange addresses, auto visit) const {
    for_each_part(addresses, [&](AddressRange part, const Alias& alias) {
      visit(shift_range(part, alias.canonical_distance));
      if (alias.file_id != 0) visit(shift_range(part, alias.spare_distance));
    });
  }
  std::vector<PageAccess> to_canonical(std::span<const PageAccess> accesses) const;

 private:
  // The distances are from an address, modulo 2^64.
  struct Alias {
    uint64_t canonical_distance;
    uint64_t file_id;  // 0 if the memory is not shared.
    uint64_t offset_distance;
    uint64_t spare_distance;

    bool operator==(const Alias&) const = default;
  };

  static AddressRange shift_range(AddressRange range, uint64_t distance) {
    return {range.begin + distance, range.end + distance};
  }

  void for_each_part(AddressRange addresses, auto visit) const {
    for (const auto& [range, alias] : aliases_.find_entries(addresses)) {
      if (addresses.begin < range.begin) visit({addresses.begin, range.begin}, Alias{});
      const uint64_t begin = std::max(addresses.begin, range.begin);
      addresses.begin = std::min(addresses.end, range.end);
      visit({begin, addresses.begin}, alias);
    }
    if (addresses.size() != 0) visit(addresses, Alias{});
  }
  std::vector<std::pair<AddressRange, Alias>> list_parts(AddressRange addresses) const;

  IntervalMap<Alias> aliases_;  // By address.
  uint64_t next_spare_address_ = kSpareCanonicalAddresses.begin;
};

}  // namespace heddle::runtime
