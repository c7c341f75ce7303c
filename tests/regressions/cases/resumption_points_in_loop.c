// A call that returns twice writes to a variable whose scope has ended in the previous iteration.
#include <setjmp.h>
#include <ucontext.h>

int main(void) {
  for (volatile int index = 0; index < 2; ++index) {
    sigjmp_buf buffer;
    if (sigsetjmp(buffer, 1) == 0) siglongjmp(buffer, 1);
  }
  for (volatile int index = 0; index < 2; ++index) {
    ucontext_t context;
    getcontext(&context);
  }
}
