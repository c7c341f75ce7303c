// The target of each call that host/detect/accepted_code.h has redirected. It continues at the
// function that guest/sanitizer/accepted_accesses.cpp selects, with the call's arguments.
#include "runtime/abi/macros.inc"

.text

internal heddle_accepted_call_entry
  .cfi_startproc
  push_scratch_registers
  .cfi_adjust_cfa_offset 72
  mov 72(%rsp), %rdi
  call heddle_route_accepted_call
  mov %rax, (%rsp)  // The slot of r11, which passes no argument.
  pop_scratch_registers
  .cfi_adjust_cfa_offset -72
  jmp *%r11
  .cfi_endproc
