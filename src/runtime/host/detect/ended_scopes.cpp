#include "runtime/host/detect/ended_scopes.h"

#include <algorithm>

namespace heddle::runtime {
namespace {

// Returns the address nearest to `reference` that ends with `low_bits`.
uint64_t extend_address(uint32_t low_bits, uint64_t reference) {
  return reference + static_cast<int32_t>(low_bits - reference);
}

}  // namespace

std::span<const AddressRange> EndedScopes::list_variables(const StackTrace& frames) {
  variables_.clear();
  loaded_page_ = 0;
  for (size_t index = 0; index + 1 < frames.addresses.size(); ++index) {
    const uint64_t code_address = frames.addresses[index];
    const uint64_t frame_address = frames.stack_pointers[index + 1];
    const ScopeEntry header = read_entry(frame_address, 0);
    if (header.frame_address != static_cast<uint32_t>(frame_address)) continue;
    for (uint64_t number = 1; number <= header.size && number < kScopeEntryCount; ++number) {
      const ScopeEntry entry = read_entry(frame_address, number);
      if (entry.frame_address == header.frame_address &&
          get_function_address(extend_address(entry.code_address, code_address) - 1) ==
              get_function_address(code_address)) {
        const uint64_t address = extend_address(entry.variable_address, frame_address);
        variables_.push_back({address, address + entry.size});
      }
    }
  }
  return variables_;
}

ScopeEntry EndedScopes::read_entry(uint64_t frame_address, uint64_t variable_number) {
  const ScopeEntry* entry = &get_scope_entry(frame_address, variable_number);
  const AddressRange range{to_address(entry), to_address(entry + 1)};
  if (const uint64_t page = range.begin / kPageSize; page != loaded_page_) {
    memory_.load_memory(range);
    loaded_page_ = page;
  }
  memory_.record_query_input(range);
  return *entry;
}

uint64_t EndedScopes::get_function_address(uint64_t code_address) {
  const auto [entry, is_new] = function_addresses_.try_emplace(code_address);
  if (is_new) entry.value() = find_function_address(code_address);
  return entry->second;
}

bool intersects_variables(const PageAccess& access, std::span<const AddressRange> variables) {
  const AddressRange bounds = access.get_line_bounds();
  for (const AddressRange& variable : variables) {
    const uint64_t end = std::min(variable.end, bounds.end);
    for (uint64_t begin = std::max(variable.begin, bounds.begin); begin < end;) {
      const AddressRange part{begin, std::min(end, align_up(begin + 1, kLineSize))};
      const uint64_t mask = kAllBits >> (kLineSize - part.size()) << begin % kLineSize;
      if (access.bytes.intersects({uint64_t{1} << begin % kPageSize / kLineSize, &mask})) {
        return true;
      }
      begin = part.end;
    }
  }
  return false;
}

}  // namespace heddle::runtime
