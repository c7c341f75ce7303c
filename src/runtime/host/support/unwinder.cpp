#include "runtime/host/support/unwinder.h"

// These are the host's own copy of libgcc's unwinder; see runtime/CMakeLists.txt.
#pragma redefine_extname _Unwind_Backtrace heddle_Unwind_Backtrace
#pragma redefine_extname _Unwind_FindEnclosingFunction heddle_Unwind_FindEnclosingFunction
#pragma redefine_extname _Unwind_GetCFA heddle_Unwind_GetCFA
#pragma redefine_extname _Unwind_GetIPInfo heddle_Unwind_GetIPInfo
#include <unwind.h>

#include <algorithm>
#include <csetjmp>

#include "runtime/host/support/stable_map.h"

extern "C" const char __ehdr_start[], __etext[];  // The bounds of the runtime's code.

namespace heddle::runtime {

// libgcc's `frame_state`, whose layout has been part of its ABI since GCC 2. The arrays are indexed
// by DWARF register number.
struct LibgccFrameState {
  enum Location : char { kUnsaved, kSavedAtOffset };

  void* frame_address;
  void* exception_pointer;
  int64_t base_offset;
  int64_t argument_size;
  std::array<int64_t, 18> offsets;
  uint16_t base_register;
  uint16_t return_address_register;
  std::array<Location, 18> locations;
};

extern "C" LibgccFrameState* heddle_find_frame_state(void* code, LibgccFrameState* state) asm(
    "heddle__frame_state_for");

namespace {

std::jmp_buf* unwind_recovery_point = nullptr;
size_t unwind_max_frame_count = 0;
uint64_t unwind_last_stack_pointer = 0;

_Unwind_Reason_Code append_frame(_Unwind_Context* frame, void* argument) {
  auto& trace = *static_cast<StackTrace*>(argument);
  int is_exact = 0;
  const uint64_t address = _Unwind_GetIPInfo(frame, &is_exact);
  // The first guest frame is the caller of a signal frame. The frames before it are the host's.
  if (address != 0 && (is_exact != 0 || !trace.addresses.empty())) {
    trace.addresses.push_back(is_exact != 0 ? address : address - 1);
    trace.stack_pointers.push_back(_Unwind_GetCFA(frame));
    if (trace.stack_pointers.back() == unwind_last_stack_pointer) return _URC_END_OF_STACK;
  }
  return trace.addresses.size() < unwind_max_frame_count ? _URC_NO_REASON : _URC_END_OF_STACK;
}

void append_frames(void* trace) {
  std::jmp_buf recovery_point;
  unwind_recovery_point = &recovery_point;
  if (setjmp(recovery_point) == 0) _Unwind_Backtrace(append_frame, trace);
  unwind_recovery_point = nullptr;
}

std::optional<FrameRule> read_frame_rule(uint64_t code_address) {
  // The DWARF numbers of the registers in a Context.
  constexpr std::array<uint16_t, FrameRule::kStackPointer + 1> kNumbers{3, 6, 12, 13, 14, 15, 7};
  LibgccFrameState state{};
  // Without unwind information, libgcc would inspect the code and a signal context.
  if (find_function_address(code_address) == 0 ||
      heddle_find_frame_state(to_pointer(code_address), &state) == nullptr ||
      state.locations[state.return_address_register] != LibgccFrameState::kSavedAtOffset) {
    return std::nullopt;
  }
  const size_t base_register = std::ranges::find(kNumbers, state.base_register) - kNumbers.begin();
  if (base_register == kNumbers.size()) return std::nullopt;
  FrameRule rule{base_register, state.base_offset, state.offsets[state.return_address_register]};
  for (size_t index = 0; index < rule.saved_offsets.size(); ++index) {
    if (state.locations[kNumbers[index]] > LibgccFrameState::kSavedAtOffset) return std::nullopt;
    rule.saved_offsets[index] = state.offsets[kNumbers[index]];
  }
  return rule;
}

}  // namespace

const std::optional<FrameRule>& find_frame_rule(uint64_t code_address) {
  static StableMap<std::optional<FrameRule>> rules_by_address;
  if (const std::optional<FrameRule>* rule = rules_by_address.find_value(code_address))
    return *rule;
  return rules_by_address[code_address] = read_frame_rule(code_address);
}

StackTrace unwind_stack(const Context& context, size_t max_frame_count,
                        uint64_t last_stack_pointer) {
  unwind_max_frame_count = max_frame_count;
  unwind_last_stack_pointer = last_stack_pointer;
  StackTrace trace;
  heddle_call_below_context(&trace, append_frames, &context);
  return trace;
}

uint64_t find_function_address(uint64_t code_address) {
  // The parameter of the unwinder is a return address.
  return to_address(_Unwind_FindEnclosingFunction(to_pointer(code_address + 1)));
}

bool is_runtime_code(uint64_t code_address) {
  return AddressRange{to_address(__ehdr_start), to_address(__etext)}.contains(code_address);
}

void abort_unwinding() {
  if (unwind_recovery_point != nullptr) std::longjmp(*unwind_recovery_point, 1);
}

}  // namespace heddle::runtime
