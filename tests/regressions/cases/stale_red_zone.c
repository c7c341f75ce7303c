// longjmp leaves a large frame, which a later call has at another address.
#include <setjmp.h>
#include <string.h>
static jmp_buf target;
void leave_by_longjmp(void) {
  char buffer[SIZE];
  memset(buffer, 0, sizeof buffer);
  longjmp(target, 1);
}
void shift_frame(int size) {
  char padding[size];
  memset(padding, 0, size);
  leave_by_longjmp();
}
int main(void) {
  for (volatile int size = 1200; size > 0; size -= 400)
    if (!setjmp(target)) shift_frame(size);
}
