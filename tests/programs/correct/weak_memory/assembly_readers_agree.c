// On x86 all threads see independent stores in one order.
// bound: 1
#include "test_orders.h"

static int left, right, first_result, second_result;

static void store_word(int* word) { __asm__ volatile("movl $1, %0" : "=m"(*word) : : "memory"); }

static int load_word(const int* word) {
  int value;
  __asm__ volatile("movl %1, %0" : "=r"(value) : "m"(*word) : "memory");
  return value;
}

static void write_left(void) { store_word(&left); }

static void write_right(void) { store_word(&right); }

static void read_forward(void) { first_result = load_word(&left) && !load_word(&right); }

static void read_backward(void) { second_result = load_word(&right) && !load_word(&left); }

int main(void) {
  RUN_THREADS(write_left, write_right, read_forward, read_backward);
  assert(!first_result || !second_result);
}
