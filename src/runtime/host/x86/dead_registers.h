// Removes from the key of a segment the registers that it overwrites before it reads them. They
// hold leftovers of earlier steps, such as the last checksum, which differ between schedules.
// docs/contributors/executors.md has the argument that this changes no result.
#pragma once

#include <array>

#include "runtime/host/x86/guest_code.h"

namespace heddle::runtime {

class DeadRegisterFilter {
 public:
  explicit DeadRegisterFilter(GuestCode& code) : code_(code) {}

  // Sets the registers that are dead at context.rip to 0.
  void clear_dead_registers(Context& context) { clear_at_site(get_site(context.rip), context); }
  // The same within a segment, before the instruction at `address`.
  void clear_dead_registers(uint64_t address, Context& context, ScratchRegisters& scratch);

 private:
  struct Site {
    uint64_t address;
    StateSet dead_registers;
    std::array<int8_t, 8> dead_words;  // -1 for each dead one of the first words of a Context.
  };

  const Site& get_site(uint64_t address) {
    Site& site = sites_[address * 0x9e3779b97f4a7c15 >> (64 - kSiteCountLog)];
    if (site.address != address) [[unlikely]]
      site = analyze_site(address);
    return site;
  }
  Site analyze_site(uint64_t address);
  static void clear_at_site(const Site& site, Context& context);

  static constexpr int kSiteCountLog = 12;

  GuestCode& code_;
  std::array<Site, 1 << kSiteCountLog> sites_{};
};

}  // namespace heddle::runtime
