// rdrand, rdseed, rdpid and cpuid give the same values in each run, or the stores would diverge.
// bound: 0
// schedule_counts: 1
#include <cpuid.h>
#include <sys/auxv.h>

#include "test_threads.h"

_Atomic unsigned long observed;

static void query_cpu(void) {
  unsigned long first = 0;
  unsigned long second = 0;
  unsigned long cpu = 0;
  bool is_valid = false;
  __asm__ volatile("rdrand %0" : "=r"(first), "=@ccc"(is_valid));
  __asm__ volatile("rdseed %0" : "=r"(second) : : "cc");
  __asm__ volatile("rdpid %0" : "=r"(cpu));
  assert(is_valid && first != second && cpu == 1);
  observed = first ^ second ^ *(unsigned long*)getauxval(AT_RANDOM);

  unsigned eax, ebx, ecx, edx;
  __cpuid(1, eax, ebx, ecx, edx);
  assert(ebx >> 24 == 1);
  assert(__builtin_cpu_supports("avx2") && !__builtin_cpu_supports("avx512f"));
}

int main(void) { RUN_THREADS(query_cpu); }
