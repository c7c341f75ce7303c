#include "runtime/host/x86/dead_registers.h"

#include <immintrin.h>

#include <algorithm>

namespace heddle::runtime {
namespace {

// A frame pointer is read by the unwinder, not by an instruction. `values` is a word or a vector.
auto may_be_frame_pointer(auto values, uint64_t stack_pointer) {
  constexpr uint64_t kMaxFrameDistance = 64 * kGibibyte;
  return (values - stack_pointer) / kMaxFrameDistance == 0;
}

}  // namespace

DeadRegisterFilter::Site DeadRegisterFilter::analyze_site(uint64_t address) {
  static_assert(offsetof(Context, rbx) == 0 && offsetof(Context, r15) == 5 * sizeof(uint64_t));
  Site site{address, ~code_.find_live_state(address, UINT16_MAX)};
  std::ranges::transform(
      std::array{kRbx, kRbp, kR12, kR13, kR14, kR15}, site.dead_words.begin(),
      [&](Register reg) { return (site.dead_registers & to_state(reg)) != 0 ? -1 : 0; });
  return site;
}

void DeadRegisterFilter::clear_dead_registers(uint64_t address, Context& context,
                                              ScratchRegisters& scratch) {
  const Site& site = get_site(address);
  clear_at_site(site, context);
  const auto clear_register = [&](Register reg, uint64_t& value) {
    if ((site.dead_registers & to_state(reg)) != 0 && !may_be_frame_pointer(value, context.rsp))
      value = 0;
  };
  clear_register(kRax, scratch.rax);
  clear_register(kRcx, scratch.rcx);
  clear_register(kRdx, scratch.rdx);
  clear_register(kRsi, scratch.rsi);
  clear_register(kR8, scratch.r8);
  clear_register(kR9, scratch.r9);
}

void DeadRegisterFilter::clear_at_site(const Site& site, Context& context) {
  using Words [[gnu::vector_size(32), gnu::aligned(8), gnu::may_alias]] = uint64_t;
  const uint64_t stack_pointer = context.rsp;
  for (const size_t index : {0, 1}) {
    Words& words = reinterpret_cast<Words*>(&context)[index];
    const auto is_dead = Words(_mm256_cvtepi8_epi64(_mm_loadu_si32(&site.dead_words[4 * index])));
    words &= ~is_dead | Words(may_be_frame_pointer(words, stack_pointer));
  }
}

}  // namespace heddle::runtime
