// Barriers, fences and computations are not steps, and an unused memory operand is not an access.
// schedule_counts: 3 5 7
#include <cpuid.h>

#include "test_threads.h"

static atomic_int counter;
static long shared_value = 3;

static void run_statements(void) {
  __asm__ volatile("" : : : "memory");
  __asm__ volatile("" : "+m"(shared_value));
  __asm__ volatile("" : : "r,m"(shared_value) : "memory");
  __asm__ volatile("pause; mfence; lock; addl $0, -4(%%rsp)" : : : "memory", "cc");
  __asm__ volatile("prefetchw %0; clflush %0" : "+m"(shared_value));
  assert(__get_cpuid_max(0, NULL) > 0);

  unsigned long low = 5, high, copy[2];
  void* address;
  __asm__ volatile("mulq %2" : "+a"(low), "=d"(high) : "rm"(shared_value) : "cc");
  __asm__ volatile("add{q} {%1, %0|%0, %1}; bswap %0" : "+r"(low) : "m"(shared_value) : "cc");
  assert(low == 18UL << 56 && high == 0);
  __asm__ volatile("movq (%0), %%rax; movq %%rax, 8(%1)"
                   :
                   : "r"(&shared_value), "r"(copy)
                   : "rax", "memory");
  assert(copy[1] == 3);
  __asm__(".intel_syntax noprefix\n mov rax, [rdi]\n .att_syntax" : "=a"(low) : "D"(&shared_value));
  assert(low == 3);
  __asm__ volatile("movq %%fs:0, %0; leaq 8(%0), %0" : "=r"(address));
  assert(address == (char*)pthread_self() + 8);
  ++counter;
}

int main(void) { RUN_THREADS(run_statements, run_statements); }
