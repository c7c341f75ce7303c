#include "runtime/host/x86/dead_registers.h"

namespace heddle::runtime {

auto DeadRegisterFilter::make_register_filter(uint64_t address, uint64_t stack_pointer) {
  constexpr uint64_t kMaxFrameDistance = 64 * kGibibyte;

  Site& site = get_site(address);
  if (site.address != address) site = {address, ~code_.find_live_state(address, UINT16_MAX)};
  return [&site, stack_pointer](Register reg, uint64_t& value) {
    // A frame pointer is read by the unwinder, not by an instruction.
    const bool may_be_frame_pointer = value - stack_pointer < kMaxFrameDistance;
    if ((site.dead_registers & to_state(reg)) != 0 && !may_be_frame_pointer) value = 0;
  };
}

void DeadRegisterFilter::clear_dead_registers(uint64_t address, Context& context,
                                              ScratchRegisters& scratch) {
  clear_at_site(address, context);
  const auto clear_register = make_register_filter(address, context.rsp);
  clear_register(kRax, scratch.rax);
  clear_register(kRcx, scratch.rcx);
  clear_register(kRdx, scratch.rdx);
  clear_register(kRsi, scratch.rsi);
  clear_register(kR8, scratch.r8);
  clear_register(kR9, scratch.r9);
}

void DeadRegisterFilter::clear_at_site(uint64_t address, Context& context) {
  const auto clear_register = make_register_filter(address, context.rsp);
  clear_register(kRbx, context.rbx);
  clear_register(kRbp, context.rbp);
  clear_register(kR12, context.r12);
  clear_register(kR13, context.r13);
  clear_register(kR14, context.r14);
  clear_register(kR15, context.r15);
}

}  // namespace heddle::runtime
