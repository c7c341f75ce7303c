// abi/operand_stubs.h has the contracts.
#include "runtime/abi/macros.inc"
#include "runtime/abi/operand_stubs.h"

.text

.balign HEDDLE_OPERAND_STUB_SIZE
internal heddle_operand_stubs
  .cfi_startproc
  .set .Lindex, 0
  .rept HEDDLE_OPERAND_STUB_COUNT
    mov $.Lindex, %r11d
    jmp .Lcheck_operands
    .balign HEDDLE_OPERAND_STUB_SIZE
    .set .Lindex, .Lindex + 1
  .endr
.Lcheck_operands:
  .irp register, rax, r9, r8, rcx, rdx, rsi, rdi
    push %\register
    .cfi_adjust_cfa_offset 8
  .endr
  sub $16, %rsp
  .cfi_adjust_cfa_offset 16
  vmovups %xmm0, (%rsp)
  lea 16(%rsp), %rdi
  mov %r11, %rsi
  call heddle_check_operands
  mov %rax, %r11
  vmovups (%rsp), %xmm0
  add $16, %rsp
  .cfi_adjust_cfa_offset -16
  .irp register, rdi, rsi, rdx, rcx, r8, r9, rax
    pop %\register
    .cfi_adjust_cfa_offset -8
  .endr
  jmp *%r11
  .cfi_endproc
