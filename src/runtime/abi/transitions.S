// Context switches and system calls. abi/transitions.h has the contracts.
#include "runtime/abi/macros.inc"

.bss
internal heddle_is_in_guest
  .zero 8
internal heddle_can_query_used_state
  .zero 8
internal __dso_handle
  .zero 8

.section .rodata
.balign 64
.Linitial_xsave_area:  // Its header selects the initial state of every component.
  .zero 4096

.text

internal heddle_call_host_unbatched
  .cfi_startproc
  pop %r11
  .cfi_def_cfa_offset 0
  .cfi_register rip, r11
  jmp .Lstore_request
.Lrun_batched_request:
  push %r11
  .cfi_def_cfa_offset 8
  .cfi_offset rip, -8
  jmp heddle_run_batched_request
  .cfi_endproc

internal heddle_call_host
  .cfi_startproc
  pop %r11
  .cfi_def_cfa_offset 0
  .cfi_register rip, r11
internal heddle_leave_guest
  cmpl $0, HEDDLE_ATOMIC_BATCH
  jne .Lrun_batched_request
.Lstore_request:
  mov %rdi, HEDDLE_REQUEST + 0
  mov %rsi, HEDDLE_REQUEST + 8
  mov %rdx, HEDDLE_REQUEST + 16
  mov %rcx, HEDDLE_REQUEST + 24
  mov %r8, HEDDLE_REQUEST + 32
  mov %r9, HEDDLE_REQUEST + 40
  store_callee_saved HEDDLE_CONTEXT
  mov %rsp, HEDDLE_CONTEXT + HEDDLE_CONTEXT_RSP
  mov %r11, HEDDLE_CONTEXT + HEDDLE_CONTEXT_RIP
  stmxcsr HEDDLE_CONTEXT + HEDDLE_CONTEXT_MXCSR
  // <fenv.h> reads the union of the x87 and SSE exception flags, so MXCSR can keep both.
  fnstsw %ax
  and $0x3f, %eax
  or %eax, HEDDLE_CONTEXT + HEDDLE_CONTEXT_MXCSR
  fnstcw HEDDLE_CONTEXT + HEDDLE_CONTEXT_X87_CONTROL
  .cfi_endproc
internal heddle_abandon_segment
  movb $0, heddle_is_in_guest(%rip)
  mov HEDDLE_HOST_STACK_POINTER, %rsp
  .irp register, r15, r14, r13, r12, rbp, rbx
    pop %\register
  .endr
  ret

internal heddle_enter_guest
  .irp register, rbx, rbp, r12, r13, r14, r15
    push %\register
  .endr
  mov %rsp, HEDDLE_HOST_STACK_POINTER
  mov %rdi, HEDDLE_JUMP_TARGET
  // A context has no x87, MMX or AVX-512 register, so no segment may see another's. Resetting them
  // takes ten times as long as asking whether they are in their initial state.
  mov %rdx, %r8
  cmpb $0, heddle_can_query_used_state(%rip)
  je 1f
  mov $1, %ecx
  xgetbv
  test $0xe1, %al
  jz 2f
1:
  mov $0xe1, %eax
  xor %edx, %edx
  xrstor .Linitial_xsave_area(%rip)
2:
  mov %r8, %rdx
  mov %rsi, %rax
  ldmxcsr HEDDLE_CONTEXT + HEDDLE_CONTEXT_MXCSR
  cmpw $0x37f, HEDDLE_CONTEXT + HEDDLE_CONTEXT_X87_CONTROL
  je 3f
  fldcw HEDDLE_CONTEXT + HEDDLE_CONTEXT_X87_CONTROL
3:
  mov HEDDLE_CONTEXT + 0, %rbx
  mov HEDDLE_CONTEXT + 8, %rbp
  mov HEDDLE_CONTEXT + 16, %r12
  mov HEDDLE_CONTEXT + 24, %r13
  mov HEDDLE_CONTEXT + 32, %r14
  mov HEDDLE_CONTEXT + 40, %r15
  mov HEDDLE_CONTEXT + HEDDLE_CONTEXT_RSP, %rsp
  clear_scratch_registers
  movb $1, heddle_is_in_guest(%rip)
  jmp *HEDDLE_JUMP_TARGET

// Calls `move` for each register that a Context lacks, except r10 and r11, with its offset from r10.
.macro for_each_part_register move
  .set .Loffset, 8
  .irp register, rax, rcx, rdx, rsi, rdi, r8, r9
    \move mov, \register, .Loffset
    .set .Loffset, .Loffset + 8
  .endr
  .irp index, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15
    \move movaps, xmm\index, (64+16*\index)
  .endr
.endm

.macro save_part_register instruction, register, offset
  \instruction %\register, \offset(%r10)
.endm

.macro restore_part_register instruction, register, offset
  \instruction \offset(%r10), %\register
.endm

// Guest code that the translator enters before the access callback at r11, which clears r10 and r11.
// r10 is SegmentPartState::register_area. Neither routine touches the stack.
internal heddle_end_part
  mov %r11, (%r10)
  for_each_part_register save_part_register
  mov $(HEDDLE_END_PART_SERVICE << 8), %edi
  mov %r10, %rdx
  .irp register, esi, ecx, r8d, r9d
    xor %\register, %\register
  .endr
  lea heddle_begin_part(%rip), %r11
  jmp heddle_leave_guest

internal heddle_begin_part
  mov %rax, %r10
  for_each_part_register restore_part_register
  jmp *(%r10)

// Builds the frame that heddle_abandon_segment pops, with host_main as its return address.
internal heddle_start_host
  mov %rdi, -16(%rsi)
  sub $64, %rsi
  mov %rsi, HEDDLE_HOST_STACK_POINTER
  jmp heddle_call_host

  .cfi_startproc
  .cfi_undefined rip
  nop  // Unwinders look up the address before a context's rip.
internal heddle_failure_entry
  lea heddle_end_failed_process(%rip), %rdi
  jmp 1f
internal heddle_thread_entry
  lea heddle_run_thread(%rip), %rdi
1:
  mov %rsp, %rsi
internal heddle_switch_stack
  mov %rsi, %rsp
  .irp register, ebx, ebp, r12d, r13d, r14d, r15d
    xor %\register, %\register
  .endr
  xchg %rax, %rdi
  call *%rax
  ud2
  .cfi_endproc

  .cfi_startproc
  nop
internal heddle_signal_entry
  jmp heddle_handle_interruption
  .cfi_endproc

// Defines DWARF register `number` as saved at `offset` from rbx.
.macro cfi_saved_in_context number, offset
  .cfi_escape 0x10, \number, 2, 0x73, \offset
.endm

// The outer frame is a signal frame, which permits its caller to be on another stack. The caller of
// a signal frame is looked up at its exact address, so that is given as rip - 1.
internal heddle_call_below_context
  .cfi_startproc
  .cfi_signal_frame
  push %rbx
  mov %rdx, %rbx
  .cfi_escape 0x0f, 3, 0x73, HEDDLE_CONTEXT_RSP, 0x06
  .cfi_escape 0x16, 16, 5, 0x73, HEDDLE_CONTEXT_RIP, 0x06, 0x31, 0x1c
  cfi_saved_in_context 3, 0
  cfi_saved_in_context 6, 8
  cfi_saved_in_context 12, 16
  cfi_saved_in_context 13, 24
  cfi_saved_in_context 14, 32
  cfi_saved_in_context 15, 40
  call *%rsi
  pop %rbx
  ret
  .cfi_endproc

internal heddle_copy_or_fail
  mov %rdx, %rcx
internal heddle_copy_instruction
  rep movsb
  mov $1, %eax
  ret
internal heddle_copy_failure
  xor %eax, %eax
  ret

// Calls `move` for each vector register of a CPU with or without AVX-512, with its offset from rsp.
// Afterwards, rax, rcx and rdx do not depend on the CPU.
.macro for_each_vector_register move
  xor %ecx, %ecx
  xgetbv
  test $0xe0, %al
  jnz 1f
  .irp index, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15
    \move vmovups, ymm\index, (128*\index)
  .endr
  jmp 2f
1:
  .irp index, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15
    \move vmovups, zmm\index, (128*\index)
  .endr
  .irp index, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28, 29, 30, 31
    \move vmovups, zmm\index, (128*(\index-16)+64)
  .endr
  .irp index, 0, 1, 2, 3, 4, 5, 6, 7
    \move kmovq, k\index, (2048+8*\index)
  .endr
2:
  xor %eax, %eax
  xor %edx, %edx
.endm

.macro save_vector_register instruction, register, offset
  \instruction %\register, \offset(%rsp)
.endm

.macro restore_vector_register instruction, register, offset
  \instruction \offset(%rsp), %\register
.endm

// Guest code that returns rsi(rdi), and preserves all vector and mask registers. Unless the program
// uses AVX-512, the frame has the same bytes on every CPU.
internal heddle_call_preserving_vectors
  .cfi_startproc
  push %rbp
  mov %rsp, %rbp
  .cfi_def_cfa rbp, 16
  .cfi_offset rbp, -16
  mov $(32 * 64 + 8 * 8), %ecx
  sub %rcx, %rsp
  and $-16, %rsp
  mov %rdi, %r8
  mov %rsp, %rdi
  xor %eax, %eax
  rep stosb
  for_each_vector_register save_vector_register
  mov %r8, %rdi
  call *%rsi
  mov %rax, %r8
  for_each_vector_register restore_vector_register
  mov %r8, %rax
  leave
  .cfi_def_cfa rsp, 8
  ret
  .cfi_endproc

// Guest code that replaces a syscall instruction. rcx is the address of the next instruction.
// The frame holds a SystemCall, then the vector registers.
internal heddle_system_call_entry
  .cfi_startproc
  lea -128(%rsp), %rsp  // The red zone.
  push %rcx
  push %rbp
  mov %rsp, %rbp
  .cfi_def_cfa rbp, 144
  .cfi_offset rip, -136
  .cfi_offset rbp, -144
  and $-16, %rsp
  sub $264, %rsp
  .irp register, r9, r8, r10, rdx, rsi, rdi, rax
    push %\register
  .endr
  .irp index, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15
    movaps %xmm\index, 64 + 16 * \index(%rsp)
  .endr
  xor %r11d, %r11d
  mov %rsp, %rdi
  // libc keeps no further register across a system call.
  lea heddle_libc_system_call_return(%rip), %rax
  cmp %rax, %rcx
  je 2f
  cmp heddle_guest_configuration + HEDDLE_LIBC_RANGE_OFFSET(%rip), %rcx
  jb 1f
  cmp heddle_guest_configuration + HEDDLE_LIBC_RANGE_OFFSET + 8(%rip), %rcx
  jb 2f
1:
  lea heddle_emulate_inline_system_call(%rip), %rsi
  call heddle_call_preserving_vectors
  jmp 3f
2:
  call heddle_emulate_system_call
3:
  .irp index, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15
    movaps 64 + 16 * \index(%rsp), %xmm\index
  .endr
  .irp register, rcx, rdi, rsi, rdx, r10, r8, r9
    pop %\register
  .endr
  xor %r11d, %r11d
  leave
  pop %rcx
  lea 128(%rsp), %rsp
  jmp *%rcx
  .cfi_endproc

// The kernel executes the system calls in this range even while heddle_is_in_guest is set.
internal heddle_exempt_begin
internal heddle_run_system_call
  .cfi_startproc
  mov 0(%rdi), %rax
  mov 16(%rdi), %rsi
  mov 24(%rdi), %rdx
  mov 32(%rdi), %r10
  mov 40(%rdi), %r8
  mov 48(%rdi), %r9
  mov 8(%rdi), %rdi
  syscall
  ret
  .cfi_endproc
internal heddle_signal_return
  mov $15, %rax  // rt_sigreturn
  syscall
  ud2
internal heddle_exempt_end
