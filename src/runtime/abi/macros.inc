// Macros for transitions.S and callbacks.S.
#include "runtime/abi/layout.h"

#define GUEST_RSP (HEDDLE_HELPER_CONTEXT + HEDDLE_CONTEXT_RSP)

.section .note.GNU-stack, "", @progbits

.macro internal name
  .globl \name
  .hidden \name
\name:
.endm

.macro exported name
  .globl \name
  .type \name, @function
\name:
.endm

.macro store_callee_saved context
  mov %rbx, \context + 0
  mov %rbp, \context + 8
  mov %r12, \context + 16
  mov %r13, \context + 24
  mov %r14, \context + 32
  mov %r15, \context + 40
.endm

// Clears the caller-saved registers except rax and rdx.
.macro clear_scratch_registers
  .irp register, ecx, esi, edi, r8d, r9d, r10d, r11d
    xor %\register, %\register
  .endr
  vzeroupper
  .irp index, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15
    xorps %xmm\index, %xmm\index
  .endr
.endm

.macro call_on_helper_stack function
  mov %rsp, GUEST_RSP
  mov $HEDDLE_HELPER_STACK_TOP, %esp
  call \function
  mov GUEST_RSP, %rsp
.endm

.macro push_scratch_registers
  .irp register, rax, rcx, rdx, rsi, rdi, r8, r9, r10, r11
    push %\register
  .endr
.endm

.macro pop_scratch_registers
  .irp register, r11, r10, r9, r8, rdi, rsi, rdx, rcx, rax
    pop %\register
  .endr
.endm
