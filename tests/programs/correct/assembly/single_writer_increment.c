// An unlocked read-modify-write is a load and a store, so one writer needs no lock prefix.
// bound: 1
#include "test_threads.h"

static unsigned sequence_number = 1;
static int payload;

static void update_sequence_number(void) {
  payload = 7;
  __asm__ volatile("incl %0" : "+m"(sequence_number) : : "cc", "memory");
  __asm__ volatile("shll $2, %0" : "+m"(sequence_number) : : "cc", "memory");
  unsigned addend = 3;
  __asm__ volatile("xaddl %1, %0" : "+m"(sequence_number), "+r"(addend) : : "cc", "memory");
  assert(addend == 8);
}

static void read_sequence_number(void) {
  unsigned value;
  __asm__ volatile("movl %1, %0" : "=r"(value) : "m"(sequence_number) : "memory");
  assert(value == 1 || ((value == 2 || value == 8 || value == 11) && payload == 7));
}

int main(void) {
  RUN_THREADS(update_sequence_number, read_sequence_number);
  assert(sequence_number == 11);
}
