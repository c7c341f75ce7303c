#include "runtime/host/machine/memo/dead_registers.h"

namespace heddle::runtime {

void DeadRegisterFilter::clear_at_site(Context& context) {
  constexpr StateSet kCalleeSaved = to_state(kRbx) | to_state(kRbp) | to_state(kR12) |
                                    to_state(kR13) | to_state(kR14) | to_state(kR15);
  constexpr uint64_t kMaxFrameDistance = 64 * kGibibyte;

  Site& site = get_site(context.rip);
  if (site.address != context.rip) {
    site = {context.rip, kCalleeSaved & ~code_.find_live_state(context.rip, kCalleeSaved)};
  }
  const auto clear_register = [&](Register reg, uint64_t& value) {
    // A frame pointer is read by the unwinder, not by an instruction.
    const bool may_be_frame_pointer = value - context.rsp < kMaxFrameDistance;
    if ((site.dead_registers & to_state(reg)) != 0 && !may_be_frame_pointer) value = 0;
  };
  clear_register(kRbx, context.rbx);
  clear_register(kRbp, context.rbp);
  clear_register(kR12, context.r12);
  clear_register(kR13, context.r13);
  clear_register(kR14, context.r14);
  clear_register(kR15, context.r15);
}

}  // namespace heddle::runtime
