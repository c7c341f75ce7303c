// A function in assembly outside any C function is monitored only if it accesses memory.
// cause: without instrumentation \(__store( of \S+)? in \w+\): threads share
#include "test_threads.h"

__asm__(
    ".pushsection .text\n"
    "get_one: movl $1, %eax; ret; .size get_one, . - get_one\n"
    "__store: movl %esi, (%rdi); ret\n"
    ".popsection");

int get_one(void);
void __store(int* flag, int value);

static int flag;

static void set_flag(void) { __store(&flag, get_one()); }

int main(void) { RUN_THREADS(set_flag, set_flag); }
