#pragma once

#include <optional>

#include "runtime/abi/address_space.h"
#include "runtime/abi/request.h"

namespace heddle::runtime {

// Answers the calls on memory mappings that need no kernel, so their segments can be memoized.
// A call that discards pages is a write to them.
std::optional<int64_t> emulate_mapping_call(const SystemCall& call);

// Returns Inheritance::kNone while only one process runs.
Inheritance find_inheritance(AddressRange range);
// Tells the detector which processes may access `addresses`.
void report_mapping_change(AddressRange addresses, MappingChange change);
// The real mappings of inherited memory must not change, since other processes use them too.
// Returns nothing for a call on other memory.
std::optional<int64_t> emulate_inherited_memory_call(const SystemCall& call);

// Lets a later mmap reuse the addresses. Must follow the step of the munmap.
void record_unmapped_pages(AddressRange range);

// Makes an mprotect race with the unordered plain accesses that `protection` forbids.
void check_revoked_accesses(AddressRange range, int protection);

}  // namespace heddle::runtime
