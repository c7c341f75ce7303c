// Linux preserves all vector and x87 registers across a syscall instruction, and so does a fence.
// bound: 1
#include <sys/syscall.h>

#include "test_threads.h"

// Returns `value` after `load`, a yield, a fence and `store`, which move it by way of a register.
#define COPY_THROUGH_REGISTER(value, load, store)              \
  ({                                                           \
    long number = SYS_sched_yield, copy = (value);             \
    __asm__ volatile(load "\n\tsyscall\n\tmfence\n\t" store    \
                     : "+a"(number), "+b"(copy)                \
                     :                                         \
                     : "rcx", "r11", "xmm1", "mm3", "memory"); \
    copy;                                                      \
  })

static bool has_avx512(void) {
  unsigned components;
  __asm__("xgetbv" : "=a"(components) : "c"(0) : "rdx");
  return (components & 0xe0) != 0;
}

static void check_registers(long value) {
  assert(COPY_THROUGH_REGISTER(value, "movq %1, %%mm3", "movq %%mm3, %1\n\temms") == value);
  assert(COPY_THROUGH_REGISTER(value, "vmovq %1, %%xmm1\n\tvpbroadcastq %%xmm1, %%ymm1",
                               "vextracti128 $1, %%ymm1, %%xmm1\n\tvmovq %%xmm1, %1") == value);
  const long copy =
      has_avx512()
          ? COPY_THROUGH_REGISTER(value, "vpbroadcastq %1, %%zmm20\n\tkmovq %1, %%k2",
                                  "vpcompressq %%zmm20, %%zmm1%{%%k2%}%{z%}\n\tvmovq %%xmm1, %1")
          : COPY_THROUGH_REGISTER(value, "nop", "nop");
  assert(copy == value);
}

// As masks, these values select elements of the upper half of a zmm register.
static void check_first_value(void) { check_registers(0x80); }
static void check_second_value(void) { check_registers(0x40); }

int main(void) { RUN_THREADS(check_first_value, check_second_value); }
