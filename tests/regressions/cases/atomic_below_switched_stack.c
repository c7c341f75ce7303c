// A live atomic is below a stack in a local array, and the switch has unwind information.
#include <stdatomic.h>

void call_on_stack(void (*function)(void), char* stack_top);
__asm__(
    ".text; .type call_on_stack, @function; call_on_stack: .cfi_startproc\n"
    "push %rbp; .cfi_def_cfa_offset 16; .cfi_offset rbp, -16\n"
    "mov %rsp, %rbp; .cfi_def_cfa_register rbp\n"
    "mov %rsi, %rsp; call *%rdi; leave; .cfi_def_cfa rsp, 8; ret; .cfi_endproc");

atomic_int* volatile shared_counter;

static void increment_counter(void) { ++*shared_counter; }

__attribute__((noinline)) static int count_on_stack(char* stack_top) {
  atomic_int counter = 0;
  shared_counter = &counter;
  call_on_stack(increment_counter, stack_top);
  return counter;
}

int main(void) {
  _Alignas(16) char stack[1 << 16];
  return count_on_stack(stack + sizeof stack) != 1;
}
