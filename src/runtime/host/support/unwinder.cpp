#include "runtime/host/support/unwinder.h"

// These are the host's own copy of libgcc's unwinder; see runtime/CMakeLists.txt.
#pragma redefine_extname _Unwind_Backtrace heddle_Unwind_Backtrace
#pragma redefine_extname _Unwind_FindEnclosingFunction heddle_Unwind_FindEnclosingFunction
#pragma redefine_extname _Unwind_GetCFA heddle_Unwind_GetCFA
#pragma redefine_extname _Unwind_GetIPInfo heddle_Unwind_GetIPInfo
#include <unwind.h>

#include <csetjmp>

namespace heddle::runtime {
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

}  // namespace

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

void abort_unwinding() {
  if (unwind_recovery_point != nullptr) std::longjmp(*unwind_recovery_point, 1);
}

}  // namespace heddle::runtime
