// The instrumentation's access callbacks, and the calls of helpers within a segment.
#include "runtime/abi/macros.inc"

.section .rodata
.balign 8
.Lnegated_shadow_base:
  .quad -(1 << 46)

.data
.balign 8
internal heddle_callback_marks
.irp width, 1, 2, 4, 8
.Lmarks_read\width:
  .fill \width, 1, HEDDLE_MARK_CHECKED_READ
  .balign 8, 0
.Lmarks_write\width:
  .fill \width, 1, HEDDLE_MARK_CHECKED_WRITE
  .balign 8, 0
.endr

.section .data.rel.ro, "aw"
.balign 8
internal heddle_access_callbacks

.text

// Calls `visit` for the words after the first that cover `size` bytes. The last may overlap.
.macro for_each_further_word visit, size, width, register
  .irp offset, 8, 16, 24, 32, 40, 48
    .if \offset + 8 < \size
      \visit \offset, \register
    .endif
  .endr
  .if \size > \width
    \visit (\size-\width), \register
  .endif
.endm

.macro intersect_marks offset, register
  and \offset(%r10), %\register
.endm

.macro add_marks offset, register
  or %\register, \offset(%r10)
.endm

// Defines the callback for accesses of `size` bytes. `load` and `register` have `width` bytes.
.macro access_callback kind, mark, size, width, load, loaded, register
  .pushsection .data.rel.ro, "aw"
  .quad .L\kind\size
  .long \size, \mark
  .popsection
  .balign 32
  .cfi_startproc
.L\kind\size:
  .if \size == \width || \size == 16
    exported __tsan_\kind\size
    exported __tsan_unaligned_\kind\size
  .endif
  decq HEDDLE_ACCESS_BUDGET
  js .Laccess_limit
  lea -8(%rdi), %r10
  sub %rsp, %r10
  cmp $-HEDDLE_RETURNED_FRAMES_SIZE, %r10
  jae 3f
2:
  lea -HEDDLE_SHADOW_SKEW(%rdi), %r10
  add .Lnegated_shadow_base(%rip), %r10  // For a low address the result is not mapped.
  \load (%r10), %\loaded
  for_each_further_word intersect_marks, \size, \width, \register
  andn .Lmarks_\kind\width(%rip), %r11, %r11
  jz 1f
  add_marks 0, \register
  for_each_further_word add_marks, \size, \width, \register
  mov %rdi, %r10
  shr $6, %r10
  movb $HEDDLE_LINE_HAS_SHADOW_MARKS, (%r10)
  .if \size > 1
    lea (\size-1)(%rdi), %r11
    shr $6, %r11
    cmp %r10, %r11
    jne 4f
  .endif
  shr $6, %r10
  mov $(\mark << 8 | \size), %r11d
  cmpb $0, (%r10)
  je .Lfirst_access_to_page
  xor %r11d, %r11d
1:
  xor %r10d, %r10d
  ret
3:
  lea 2b(%rip), %r10
  mov $(\mark << 8 | \size), %r11d
  jmp .Laccess_below_stack_pointer
4:
  movb $HEDDLE_LINE_HAS_SHADOW_MARKS, (%r11)
  shr $6, %r10
  shr $6, %r11
  movzbl (%r10), %r10d
  imul (%r11), %r10d
  mov $(\mark << 8 | \size), %r11d
  test %r10b, %r10b  // The product of the flags of both ends' pages.
  jz .Lfirst_access_to_page
  jmp heddle_callback_return
  .cfi_endproc
.endm

.macro access_callbacks kind, mark
  access_callback \kind, \mark, 1, 1, movzbl, r11d, r11b
  .irp size, 2, 3
    access_callback \kind, \mark, \size, 2, movzwl, r11d, r11w
  .endr
  .irp size, 4, 5, 6, 7
    access_callback \kind, \mark, \size, 4, movl, r11d, r11d
  .endr
  .irp size, 8, 9
    access_callback \kind, \mark, \size, 8, movq, r11, r11
  .endr
  .irpc tens, 123456
    .irpc ones, 0123456789
      .if \tens\ones <= HEDDLE_MAX_CALLBACK_SIZE
        access_callback \kind, \mark, \tens\ones, 8, movq, r11, r11
      .endif
    .endr
  .endr
.endm

internal heddle_callbacks_begin
  access_callbacks read, HEDDLE_MARK_CHECKED_READ
  access_callbacks write, HEDDLE_MARK_CHECKED_WRITE

// Continues at r10.
.Laccess_below_stack_pointer:
  mov %r10, HEDDLE_JUMP_TARGET
  mov %rsp, %r10
  shr $HEDDLE_THREAD_AREAS_SHIFT, %r10
  cmp $HEDDLE_THREAD_AREAS_PREFIX, %r10
  jne 1f
  call_on_helper_stack .Lrun_access_below_stack_pointer
1:
  jmp *HEDDLE_JUMP_TARGET

// Touches the pages of the first and the last byte. The flag of a watched page stays clear.
.Lfirst_access_to_page:
  mov %rdi, %r10
  shr $12, %r10
  mov %r10, HEDDLE_HELPER_ARGUMENT
  call_on_helper_stack heddle_run_touch_page
  movzbl %r11b, %r10d
  lea -1(%rdi, %r10), %r10
  shr $12, %r10
  cmp %r10, HEDDLE_HELPER_ARGUMENT
  je 1f
  mov %r10, HEDDLE_HELPER_ARGUMENT
  call_on_helper_stack heddle_run_touch_page
  cmpb $0, -1(%r10)
  je 2f
1:
  cmpb $0, (%r10)
  jne heddle_callback_return
2:
  call_on_helper_stack .Lrun_watched_access
internal heddle_callback_return
  xor %r10d, %r10d
  xor %r11d, %r11d
  ret

// These keep the SSE, AVX and AVX-512 state below rbx, and use rax and rdx. The x87 state, which the
// host does not use, is no default because xrstor clears its pointers on some processors.
.macro push_vector_state components=0xe6
  mov %rsp, %rbx
  sub $4096, %rsp
  and $-64, %rsp
  .irp offset, 0, 8, 16, 24, 32, 40, 48, 56
    movq $0, 512 + \offset(%rsp)  // The XSAVE header.
  .endr
  mov $\components, %eax
  xor %edx, %edx
  xsave (%rsp)
.endm

.macro pop_vector_state components=0xe6
  mov $\components, %eax
  xor %edx, %edx
  xrstor (%rsp)
  mov %rbx, %rsp
.endm

// The thread continues, without the mark of this access, if a signal handler has run meanwhile.
.Laccess_limit:
  push_scratch_registers
  push %rbx
  push_vector_state 0xe7
  mov 80(%rbx), %rdi
  call heddle_await_signal
  mov %eax, %ecx
  pop_vector_state 0xe7
  pop %rbx
  test %cl, %cl
  pop_scratch_registers
  jnz heddle_callback_return
  mov (%rsp), %rdi
  call_on_helper_stack heddle_on_access_limit

// heddle_touch_page uses no vector register.
internal heddle_run_touch_page
  push_scratch_registers
  mov HEDDLE_HELPER_ARGUMENT, %rdi
  call heddle_touch_page
  pop_scratch_registers
  ret

// As push_vector_state and pop_vector_state, which take several times as long, but without the state
// of AVX-512. That is dead at a call of a callback.
.macro push_avx_state
  mov %rsp, %rbx
  sub $(16 * 32 + 4), %rsp
  and $-64, %rsp
  .irp index, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15
    vmovdqa %ymm\index, 32 * \index(%rsp)
  .endr
  vstmxcsr 16 * 32(%rsp)
  vzeroupper
.endm

.macro pop_avx_state
  .irp index, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15
    vmovdqa 32 * \index(%rsp), %ymm\index
  .endr
  vldmxcsr 16 * 32(%rsp)
  mov %rbx, %rsp
.endm

// Calls function(ScratchRegisters*) and preserves the flags, the general registers and `state`.
.macro call_preserving_all function, state
  pushfq
  push_scratch_registers
  store_callee_saved HEDDLE_HELPER_CONTEXT
  push_\state
  cld
  movb $0, heddle_is_in_guest(%rip)
  mov %rbx, %rdi
  call \function
  movb $1, heddle_is_in_guest(%rip)
  pop_\state
  mov HEDDLE_HELPER_CONTEXT, %rbx
  pop_scratch_registers
  popfq
  ret
.endm

.Lrun_watched_access:
  call_preserving_all heddle_on_watched_access, avx_state

.Lrun_access_below_stack_pointer:
  call_preserving_all heddle_on_access_below_stack_pointer, avx_state

internal heddle_run_translator_exit
  call_preserving_all heddle_on_translator_exit, vector_state

internal heddle_run_avx_translator_exit
  call_preserving_all heddle_on_translator_exit, avx_state

// Calls the helper in rax with the guest's arguments.
internal heddle_helper_entry
  call_on_helper_stack heddle_run_helper
internal heddle_helper_return
  ret

internal heddle_run_helper
  store_callee_saved HEDDLE_HELPER_CONTEXT
  movb $0, heddle_is_in_guest(%rip)
  push %rax
  call *%rax
  pop %rdx
  xor %edx, %edx
  clear_scratch_registers
  movb $1, heddle_is_in_guest(%rip)
  ret

// The body of a function that runs `helper` for the guest and `host_instruction` for the host.
.macro helper_call helper, host_instruction:vararg
  .cfi_startproc
  bt $46, %rsp  // Only guest stacks are at 2^46 or above.
  jnc 1f
  lea \helper(%rip), %rax
  jmp heddle_helper_entry
1:
  \host_instruction
  .cfi_endproc
.endm

// GCC announces a structure or an unaligned word as a range. Other sizes continue after the macro.
.macro range_callback kind, first_index
  .cfi_startproc
  internal heddle_\kind\()_range_callback
  exported __tsan_\kind\()_range
  lea -1(%rsi), %r10
  cmp $HEDDLE_MAX_CALLBACK_SIZE, %r10
  jae 1f
  shl $4, %r10
  lea heddle_access_callbacks + 16 * \first_index(%rip), %r11
  jmp *(%r11, %r10)
1:
  .cfi_endproc
.endm

exported memcpy
exported memmove
  helper_call heddle_on_memmove, jmp *heddle_libc_memmove(%rip)
exported memset
  helper_call heddle_on_memset, jmp *heddle_libc_memset(%rip)
exported memcmp
exported bcmp
  helper_call heddle_on_memcmp, jmp *heddle_libc_memcmp(%rip)
.irp name, memcpy, memmove, memset, memcmp, bcmp
  .size \name, 1  // The stack of a finding names the first byte.
.endr
  range_callback read, 0
internal heddle_check_read
  helper_call heddle_on_check_read, ret
  range_callback write, HEDDLE_MAX_CALLBACK_SIZE
internal heddle_check_write
  helper_call heddle_on_check_write, ret
.irp name, mark_new_block, mark_reused_block, mark_freed_block, mark_resized_block, check_block_write
internal heddle_\name
  helper_call heddle_on_\name, ret
.endr
internal heddle_pop_temporary_block
  helper_call heddle_on_pop_temporary_block, ret
.irp name, mark_ended_scope, mark_frame_red_zone, unmark_frame_bytes, mark_global_red_zone
internal heddle_\name
  helper_call heddle_on_\name, ret
.endr
internal heddle_describe_instruction
  helper_call heddle_on_describe_instruction, ret
internal heddle_get_command_request
  helper_call heddle_on_get_command_request, ret
internal heddle_read_crash_image
  helper_call heddle_on_read_crash_image, ret
internal heddle_write_output
  helper_call heddle_on_write_output, ret

.bss
.balign 8
.irp name, memmove, memset, memcmp
  internal heddle_libc_\name
  .zero 8
.endr
