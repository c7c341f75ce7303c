// Lets a kill fall between two plain stores of a child to a shared mapping, by making them steps.
// That needs DeathRules::has_store_steps, which replaces the access callbacks of the whole program.
#pragma once

#include <array>

#include "runtime/abi/address_space.h"

namespace heddle::runtime {

// All addresses that have been in a shared mapping. It is empty without
// DeathRules::has_store_steps.
struct alignas(kPageSize) SharedMappings {
  AddressRange extent;
  std::array<AddressRange, 64> ranges;  // The last one also covers any further mappings.
  uint32_t range_count;
};

extern SharedMappings shared_mappings;

// `addresses` are a new shared mapping that is writable, or may become so.
void record_shared_mapping(AddressRange addresses);

// Counts a store to `address` by the call that returns to `site`, and returns whether it is a step.
bool count_shared_store(uint64_t address, uint64_t site);

inline bool needs_store_step(const void* address, const void* site) {
  return shared_mappings.extent.contains(to_address(address)) &&
         count_shared_store(to_address(address), to_address(site));
}

void request_store_step(const void* address);

// For a function of libc that is about to write to `destination`. Returns that pointer.
template <typename Type>
[[gnu::always_inline]] inline Type* begin_library_store(Type* destination) {
  if (needs_store_step(destination, __builtin_return_address(0))) request_store_step(destination);
  return destination;
}

}  // namespace heddle::runtime
