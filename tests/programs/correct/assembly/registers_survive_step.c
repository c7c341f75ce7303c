// A switch in the middle of a statement preserves the flags, the red zone and all registers.
#include "test_threads.h"

static long shared_word;

static void check_common_registers(long value) {
  long results[4];
  bool is_less;
  long double x87_value = value;
  __asm__ volatile(
      "vmovq %[value], %%xmm9; vpbroadcastq %%xmm9, %%ymm9; movq %[value], %%r11\n"
      "movq %[value], %%rax; movq %[value], -8(%%rsp); cmpq $2, %[value]\n"
      "movq %[value], %[word]\n"
      "setl %[is_less]; vextracti128 $1, %%ymm9, %%xmm9; vmovq %%xmm9, %1\n"
      "movq %%r11, %2; movq -8(%%rsp), %3"
      : "=&a"(results[0]), "=r"(results[1]), "=r"(results[2]),
        "=r"(results[3]), [word] "=m"(shared_word), [is_less] "=q"(is_less), "+t"(x87_value)
      : [value] "r"(value)
      : "r11", "xmm9", "cc");
  for (int index = 0; index < 4; ++index) assert(results[index] == value);
  assert(is_less == (value < 2) && x87_value == value);
}

__attribute__((target("avx512bw"))) static void check_avx512_registers(long value) {
  long results[3];
  __asm__ volatile(
      "vpbroadcastq %4, %%zmm3; vmovq %4, %%xmm20; kmovq %4, %%k2\n"
      "movq %4, %3\n"
      "vextracti32x4 $3, %%zmm3, %%xmm3; vmovq %%xmm3, %0; vmovq %%xmm20, %1; kmovq %%k2, %2"
      : "=r"(results[0]), "=r"(results[1]), "=r"(results[2]), "=m"(shared_word)
      : "r"(value)
      : "xmm3", "xmm20", "k2");
  for (int index = 0; index < 3; ++index) assert(results[index] == value);
}

static void check_registers(long value) {
  check_common_registers(value);
  if (__builtin_cpu_supports("avx512bw")) check_avx512_registers(value);
}

// Subtracting 2 from the lowest value sets the overflow flag.
static void check_lowest_value(void) { check_registers(-__LONG_MAX__ - 1); }
static void check_positive_value(void) { check_registers(7); }

int main(void) { RUN_THREADS(check_lowest_value, check_positive_value); }
