// Only the holder changes the owner byte, although the waiters' locked updates cover it too.
#include "test_threads.h"

static unsigned short tickets;  // The owner is the low byte, and the next ticket the high one.
static int counter;

static void increment_counter(void) {
  unsigned short old_tickets = 0x100;
  __asm__ volatile("lock xaddw %0, %1" : "+r"(old_tickets), "+m"(tickets) : : "cc", "memory");
  for (unsigned char owner = old_tickets; owner != old_tickets >> 8;) {
    __asm__ volatile("movb %1, %0" : "=q"(owner) : "m"(tickets) : "memory");
  }
  ++counter;
  __asm__ volatile("incb %0" : "+m"(tickets) : : "cc", "memory");
}

int main(void) {
  RUN_THREADS(increment_counter, increment_counter);
  assert(counter == 2);
}
