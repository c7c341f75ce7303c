// Guest code that replaces an rdtsc or rdtscp instruction, in native and in translated code. rax is
// the address of the next instruction. It preserves all registers that the instruction does.
#include "runtime/abi/macros.inc"

// As in instruction_hook.S, the flags must stay out of the stack.
.section .tbss, "awT", @nobits
.balign 8
saved_status_flags:
  .zero 8

.text

internal heddle_rdtscp_entry
  mov $1, %edx
  jmp 1f
internal heddle_rdtsc_entry
  mov $0, %edx
1:
  .cfi_startproc
  lea -128(%rsp), %rsp  // The red zone.
  push %rax
  push %rbp
  mov %rsp, %rbp
  .cfi_def_cfa rbp, 144
  .cfi_offset rip, -136
  .cfi_offset rbp, -144
  .irp register, rsi, rdi, r8, r9, r10, r11, rcx
    push %\register
  .endr
  lahf
  seto %al
  mov saved_status_flags@gottpoff(%rip), %rsi
  mov %ax, %fs:(%rsi)
  // rdtscp passes the slot of rcx, and rdtsc passes null.
  xor %edi, %edi
  test %edx, %edx
  cmovnz %rsp, %rdi
  and $-16, %rsp
  lea heddle_emulate_timestamp_counter(%rip), %rsi
  call heddle_call_preserving_vectors
  mov %eax, %edi
  mov %rax, %rdx
  shr $32, %rdx
  mov saved_status_flags@gottpoff(%rip), %rsi
  movzwl %fs:(%rsi), %eax
  add $0x7f, %al  // Restores the overflow flag.
  sahf
  mov %edi, %eax
  lea -56(%rbp), %rsp
  .irp register, rcx, r11, r10, r9, r8, rdi, rsi, rbp
    pop %\register
  .endr
  // No register is free for the target. Signals use another stack, so its slot stays intact.
  lea 136(%rsp), %rsp
  jmp *-136(%rsp)
  .cfi_endproc
