// Removes from the key of a segment the registers that it overwrites before it reads them. They
// hold leftovers of earlier steps, such as the last checksum, which differ between schedules.
// docs/contributors/input-relevance.md has the argument that this changes no result.
#pragma once

#include <array>

#include "runtime/host/x86/guest_code.h"

namespace heddle::runtime {

class DeadRegisterFilter {
 public:
  explicit DeadRegisterFilter(GuestCode& code) : code_(code) {}

  // Sets the registers that are dead at context.rip to 0.
  void clear_dead_registers(Context& context) {
    const Site& site = get_site(context.rip);
    if (site.address != context.rip || (site.dead_registers & kCalleeSaved) != 0)
      clear_at_site(context.rip, context);
  }
  // The same within a segment, before the instruction at `address`.
  void clear_dead_registers(uint64_t address, Context& context, ScratchRegisters& scratch);

 private:
  static constexpr StateSet kCalleeSaved = to_state(kRbx) | to_state(kRbp) | to_state(kR12) |
                                           to_state(kR13) | to_state(kR14) | to_state(kR15);

  struct Site {
    uint64_t address;
    StateSet dead_registers;
  };

  Site& get_site(uint64_t address) { return sites_[combine_hashes(address, 0) % sites_.size()]; }
  // Returns a function that clears a register if that is dead at `address`.
  auto make_register_filter(uint64_t address, uint64_t stack_pointer);
  void clear_at_site(uint64_t address, Context& context);

  GuestCode& code_;
  std::array<Site, 1024> sites_{};
};

}  // namespace heddle::runtime
