// rdtsc and rdtscp change only their results, also in a memoized schedule.
// bound: 1
#include "test_threads.h"

static atomic_long addend = 1;

static void check_registers(void) {
  long sum = __LONG_MAX__, counter = 5, index = 6;
  long scratch;
  double vector = 1.5;
  long double x87_value = 2.5;
  unsigned char has_overflow, is_zero;
  unsigned long low, high;
  const long value = addend;
  __asm__ volatile(
      "mov $7, %%r11; add %[value], %[sum]; rdtsc; mov %%r11, %[scratch];"
      "seto %[overflow]; setz %[zero]"
      : [sum] "+&r"(sum), [overflow] "=&q"(has_overflow), [zero] "=&q"(is_zero), "=&a"(low),
        "=&d"(high), "+c"(counter), "+S"(index), [scratch] "=&r"(scratch), "+x"(vector),
        "+t"(x87_value)
      : [value] "r"(value)
      : "r11");
  assert(scratch == 7 && has_overflow && !is_zero && counter == 5 && index == 6);
  assert(vector == 1.5 && x87_value == 2.5 && low >> 32 == 0 && high >= 1 << 16);

  unsigned cpu = 99;
  assert(__builtin_ia32_rdtscp(&cpu) > (high << 32 | low) && cpu >= 1 && cpu <= 2);
}

int main(void) { RUN_THREADS(check_registers, check_registers); }
