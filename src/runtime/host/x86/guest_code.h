// Decodes the guest's instructions and answers questions about their control flow.
#pragma once

#include <tsl/robin_map.h>

#include <deque>
#include <vector>

#include "runtime/host/support/hash.h"
#include "runtime/host/support/modules.h"
#include "runtime/host/x86/instruction.h"

namespace heddle::runtime {

class GuestCode {
 public:
  // The reference stays valid.
  const Instruction& get_instruction(uint64_t address);

  // Returns the part of `state` that the code from `address` on may read before overwriting it.
  StateSet find_live_state(uint64_t address, StateSet state);

  bool is_constant(uint64_t address) const;

 private:
  bool is_code(uint64_t address) const;
  Instruction classify_instruction(uint64_t address);
  void resolve_constant_target(Instruction& instruction) const;
  StateSet trace_live_state(uint64_t address, StateSet state, int& remaining_count);

  const std::vector<AddressRange> constant_ranges_ = list_constant_ranges();
  const std::vector<AddressRange> code_ranges_ = list_code_ranges();
  std::deque<Instruction> instructions_;
  tsl::robin_map<uint64_t, const Instruction*, AddressHash> instructions_by_address_;
};

}  // namespace heddle::runtime
