// pthread_getattr_np describes the stack on which the thread runs.
#include <stdint.h>

#include "test_threads.h"

static void check_stack_bounds(void) {
  pthread_attr_t attributes;
  void* base;
  size_t size;
  assert(pthread_getattr_np(pthread_self(), &attributes) == 0);
  pthread_attr_getstack(&attributes, &base, &size);
  assert((uintptr_t)&attributes - (uintptr_t)base < size);
  pthread_attr_destroy(&attributes);
}

int main(void) {
  RUN_THREADS(check_stack_bounds);
  check_stack_bounds();
}
