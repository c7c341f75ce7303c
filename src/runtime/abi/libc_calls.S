// abi/libc_calls.h has the contracts.
#include "runtime/abi/libc_calls.h"
#include "runtime/abi/macros.inc"

#define RSP_SLOT 32
#define R11_SLOT 88
#define BELOW_RED_ZONE -136

// Runs `operation register, offset, base` for each general register but rsp and r11.
.macro for_each_register operation, base
  .set .Loffset, 0
  .irp register, rax, rcx, rdx, rbx, rsp, rbp, rsi, rdi, r8, r9, r10, r11, r12, r13, r14, r15
    .if .Loffset != RSP_SLOT && .Loffset != R11_SLOT
      \operation \register, .Loffset, \base
    .endif
    .set .Loffset, .Loffset + 8
  .endr
.endm

.macro save_register register, offset, base
  mov %\register, \offset(%\base)
.endm

.macro restore_register register, offset, base
  mov \offset(%\base), %\register
.endm

.macro save_registers base, vector, size
  for_each_register save_register, \base
  .irp index, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15
    vmovups %\vector\index, HEDDLE_REGISTERS_VECTORS + \size * \index(%\base)
  .endr
.endm

.macro restore_registers base, vector, size
  for_each_register restore_register, \base
  .irp index, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15
    vmovups HEDDLE_REGISTERS_VECTORS + \size * \index(%\base), %\vector\index
  .endr
.endm

// The interpreted code uses the thread's stack, so the helper is called on this one.
.section .tbss, "awT", @nobits
.balign 16
  .zero 16
call_registers:
  .zero HEDDLE_REGISTERS_VECTORS + 16 * 16

.bss
.balign 4096  // Guest data must not share a page with the host's.
internal heddle_libc_targets
  .zero 8 * HEDDLE_LIBC_STUB_COUNT
.balign 4096
  .zero 16  // Aligns the vectors.
internal heddle_interpreter_registers
  .zero HEDDLE_REGISTERS_VECTORS + 16 * 32
internal heddle_instruction_distance
  .zero 8
.Linterpreter_stack_pointer:
  .zero 8
.Linstructions:
  .zero 8

.text

.balign HEDDLE_LIBC_STUB_SIZE
internal heddle_libc_stubs
  .cfi_startproc
  .set .Lindex, 0
  .rept HEDDLE_LIBC_STUB_COUNT
    mov heddle_libc_targets + 8 * .Lindex(%rip), %r11
    jmp .Lcall_target
    .balign HEDDLE_LIBC_STUB_SIZE
    .set .Lindex, .Lindex + 1
  .endr
.Lcall_target:
  btr $63, %r11
  jnc 1f
  mov %rdi, %r10
  xor %rsp, %r10
  shr $27, %r10  // The size of a thread area.
  jz 2f
1:
  mov __libc_single_threaded@GOTPCREL(%rip), %r10
  cmpb $0, (%r10)
  je .Linterpret
2:
  jmp *%r11
  .cfi_endproc

// Interprets from the address in r11.
.Linterpret:
  .cfi_startproc
  .cfi_undefined rip
  mov %r11, BELOW_RED_ZONE(%rsp)
  mov %fs:0, %r11
  add call_registers@gottpoff(%rip), %r11
  save_registers r11, xmm, 16
  mov %rsp, RSP_SLOT(%r11)
  mov BELOW_RED_ZONE(%rsp), %rax
  mov %rax, R11_SLOT(%r11)
  mov %rax, HEDDLE_REGISTERS_RIP(%r11)
  movq $0, HEDDLE_REGISTERS_FLAGS(%r11)
  mov %r11, %rsp
  mov %r11, %rdi
  lea heddle_on_interpret_libc(%rip), %rax
  call heddle_helper_entry
  mov RSP_SLOT(%rsp), %rax
  mov HEDDLE_REGISTERS_RIP(%rsp), %rcx
  mov %rcx, BELOW_RED_ZONE(%rax)
  restore_registers rsp, xmm, 16
  mov R11_SLOT(%rsp), %r11
  mov RSP_SLOT(%rsp), %rsp
  jmp *BELOW_RED_ZONE(%rsp)
  .cfi_endproc

// libc calls no function outside itself with arguments on the stack.
internal heddle_libc_callback
  .cfi_startproc
  push %r11
  .cfi_adjust_cfa_offset 8
  call *%r11
internal heddle_libc_callback_return
  pop %r11
  .cfi_adjust_cfa_offset -8
  pop %r11
  jmp .Linterpret
  .cfi_endproc

internal heddle_libc_system_call
  .cfi_startproc
  lea -128(%rsp), %rsp
  push %r11
  .cfi_def_cfa_offset 136
  .cfi_offset rip, -136
  syscall
internal heddle_libc_system_call_return
  pop %r11
  lea 128(%rsp), %rsp
  jmp .Linterpret
  .cfi_endproc

// The flags are stored as by lahf and seto.
internal heddle_run_instructions
  .irp register, rbx, rbp, r12, r13, r14, r15
    push %\register
  .endr
  mov %rsp, .Linterpreter_stack_pointer(%rip)
  mov %rdi, .Linstructions(%rip)
  lea heddle_interpreter_registers(%rip), %r11
  movzwl HEDDLE_REGISTERS_FLAGS(%r11), %eax
  add $127, %al
  sahf
  restore_registers r11, ymm, 32
  mov RSP_SLOT(%r11), %rsp
  mov R11_SLOT(%r11), %r11
  jmp *.Linstructions(%rip)

.macro end_instructions result
  mov %r11, heddle_interpreter_registers + R11_SLOT(%rip)
  lea heddle_interpreter_registers(%rip), %r11
  mov %rsp, RSP_SLOT(%r11)
  mov .Linterpreter_stack_pointer(%rip), %rsp
  save_registers r11, ymm, 32
  lahf
  seto %al
  mov %ax, HEDDLE_REGISTERS_FLAGS(%r11)
  vzeroupper
  .irp register, r15, r14, r13, r12, rbp, rbx
    pop %\register
  .endr
  mov $\result, %eax
  ret
.endm

internal heddle_end_instructions
  end_instructions 0
internal heddle_end_taken_branch
  end_instructions 1
