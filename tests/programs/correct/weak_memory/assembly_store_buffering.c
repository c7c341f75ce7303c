// On x86 a load may pass an earlier store. The stale value does not stay in memory.
// results: 0 1 10 11
#include "test_orders.h"

static int left, right, first_result, second_result;

static void store_word(int* word) { __asm__ volatile("movl $1, %0" : "=m"(*word) : : "memory"); }

static int load_word(const int* word) {
  int value;
  __asm__ volatile("movl %1, %0" : "=r"(value) : "m"(*word) : "memory");
  return value;
}

static void write_left(void) {
  store_word(&left);
  first_result = load_word(&right);
}

static void write_right(void) {
  store_word(&right);
  second_result = load_word(&left);
}

int main(void) {
  RUN_THREADS(write_left, write_right);
  assert(left == 1 && right == 1);
  return report_result(10 * first_result + second_result);
}
