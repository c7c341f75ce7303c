// An instruction that is given as bytes gets no hook. These encode `movl $1, (%rdi)`.
// cause: set_flag executes `mov` in inline assembly at \S*encoded_instruction.c:8
#include "test_threads.h"

static int flag;

static void set_flag(void) {
  __asm__ volatile(".byte 0xc7, 0x07, 1, 0, 0, 0" : : "D"(&flag) : "memory");
}

int main(void) { RUN_THREADS(set_flag, set_flag); }
