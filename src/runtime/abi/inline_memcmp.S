// Position-independent code that host/x86/helper_emitter.cpp copies in place of a call of
// heddle_on_memcmp. It handles 1 to 32 bytes on pages that the segment has touched.
//
// In: the helper's arguments. r9 points to 32 bytes of kTouched | kCheckedRead, 32 zeros, 32 bytes of
// kTouched and 32 zeros.
// Out: a clear carry flag and the result in rax. With a set carry flag, or after a fault, the helper
// must run: the arguments and the access budget are unchanged then, and it sets the same marks.
// It changes rcx, r8 to r11 and ymm0 to ymm3.
#include "runtime/abi/macros.inc"

// Requires 4095 in eax.
.macro check_operand operand, low_half
  andn %eax, %\low_half, %r8d
  cmp $31, %r8d  // The 32 bytes must be in one page.
  jb 1f
  lea 7(%rsp), %r8
  sub %\operand, %r8
  cmp $HEDDLE_RETURNED_FRAMES_SIZE, %r8
  jb 1f
  mov %\operand, %r8
  shr $12, %r8
  cmpb $1, (%r8)  // The page's flag.
  jb 1f
.endm

// Tests no mark, since a search meets new and known keys in an unpredictable order.
.macro mark_operand operand
  vmovdqu %gs:(%\operand), %ymm0
  vpandn %ymm3, %ymm0, %ymm1
  vpor %ymm2, %ymm0, %ymm0
  vpaddb %ymm1, %ymm1, %ymm1  // kInput for the bytes without kTouched.
  vpor %ymm1, %ymm0, %ymm0
  vmovdqu %ymm0, %gs:(%\operand)
  mov %\operand, %r8
  shr $6, %r8
  movb $HEDDLE_LINE_HAS_SHADOW_MARKS, (%r8)
  lea (%\operand, %rcx), %r8
  shr $6, %r8
  movb $HEDDLE_LINE_HAS_SHADOW_MARKS, (%r8)
.endm

.section .rodata

internal heddle_inline_memcmp_begin
  lea -1(%rdx), %rcx
  mov $31, %eax
  cmp %rcx, %rax
  jb 1f
  mov $4095, %eax
  check_operand rdi, edi
  check_operand rsi, esi
  mov %edx, %eax  // As count_accesses does for each operand.
  shr $4, %eax
  lea 16(%rax, %rax), %eax
  mov HEDDLE_ACCESS_BUDGET, %r10
  sub %rax, %r10
  bt $63, %r10
  jc 1f

  vmovdqu (%rdi), %ymm0
  vpcmpeqb (%rsi), %ymm0, %ymm0
  vpmovmskb %ymm0, %r11d
  not %r11d
  bts %ecx, %r11d
  tzcnt %r11d, %r11d
  movzbl (%rdi, %r11), %eax
  movzbl (%rsi, %r11), %r11d
  sub %r11, %rax

  sub %rdx, %r9
  vmovdqu 32(%r9), %ymm2
  vmovdqu 96(%r9), %ymm3
  mark_operand rdi
  mark_operand rsi
  mov %r10, HEDDLE_ACCESS_BUDGET
  clc
1:
internal heddle_inline_memcmp_end
