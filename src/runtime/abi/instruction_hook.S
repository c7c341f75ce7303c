// The function that instrumented inline assembly calls before an instruction that accesses memory.
// It preserves all registers, and passes them to guest/sync/inline_assembly.cpp as a HookFrame.
#include "runtime_api/markers.h"
#include "runtime/abi/macros.inc"

#define RSP_SLOT 32
#define DIRECTION_SLOT 128
#define RETURN_SLOT 136
#define CALLER_RAX (RETURN_SLOT + 8)
#define CALLER_RSP (CALLER_RAX + HEDDLE_HOOK_STACK_BYTES)

// Runs `operation register, offset` for each general register, in the order of their numbers.
.macro for_each_register operation
  .set .Loffset, 0
  .irp register, rax, rcx, rdx, rbx, rsp, rbp, rsi, rdi, r8, r9, r10, r11, r12, r13, r14, r15
    .if .Loffset != RSP_SLOT
      \operation \register, .Loffset
    .endif
    .set .Loffset, .Loffset + 8
  .endr
.endm

.macro save_register register, offset
  mov %\register, \offset(%rsp)
.endm

.macro restore_register register, offset
  mov \offset(%rsp), %\register
.endm

// The status flags of the hook's caller. They may be dead, and then differ between native and
// translated code, so they must stay out of the stack that spin detection compares.
.section .tbss, "awT", @nobits
.balign 8
saved_status_flags:
  .zero 8

.text

exported __heddle_hook_instruction
  .cfi_startproc
  // The caller's unwind information does not know that the hook's prologue has lowered rsp.
  .cfi_def_cfa_offset CALLER_RSP - RETURN_SLOT
  .cfi_offset rip, RETURN_SLOT - CALLER_RSP
  sub $RETURN_SLOT, %rsp
  .cfi_def_cfa_offset CALLER_RSP
  for_each_register save_register
  .cfi_rel_offset rbx, 24
  mov %rsp, %rbx
  .cfi_def_cfa_register rbx
  mov saved_status_flags@gottpoff(%rip), %rsi
  mov %rax, %fs:(%rsi)
  mov CALLER_RAX(%rsp), %rax
  mov %rax, (%rsp)
  lea CALLER_RSP(%rsp), %rax
  mov %rax, RSP_SLOT(%rsp)
  // lodsb reveals the direction flag. The translator does not support pushfq.
  mov %rsp, %rsi
  lodsb
  sub %rsp, %rsi
  mov %rsi, DIRECTION_SLOT(%rsp)
  cld

  mov RETURN_SLOT(%rsp), %rax
  mov %rbx, %rdi
  testb $HEDDLE_MARKER_USES_AVX512, HEDDLE_HOOK_KIND_OFFSET(%rax)
  jnz 1f
  sub $16 * 32, %rsp
  and $-16, %rsp
  .irp index, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15
    vmovups %ymm\index, \index * 32(%rsp)
  .endr
  call heddle_on_hooked_instruction
  .irp index, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15
    vmovups \index * 32(%rsp), %ymm\index
  .endr
  jmp 2f
1:
  lea heddle_on_hooked_instruction(%rip), %rsi
  call heddle_call_preserving_vectors
2:
  cmpq $0, DIRECTION_SLOT(%rbx)
  jg 3f
  std
3:
  mov %rbx, %rsp
  .cfi_def_cfa_register rsp
  for_each_register restore_register
  .cfi_restore rbx
  mov saved_status_flags@gottpoff(%rip), %rax
  mov %fs:(%rax), %rax
  add $RETURN_SLOT, %rsp
  .cfi_def_cfa_offset CALLER_RSP - RETURN_SLOT
  ret
  .cfi_endproc
