// A thread runs, spins and exits on the stack that the program supplies, which can then be reused.
// bound: 1
#include "test_threads.h"

enum { kStackSize = 128 << 10 };
char* stack;
atomic_int started_count;

static void* check_stack(void* number) {
  char variable;
  assert(&variable > stack && &variable < stack + kStackSize);
  pthread_attr_t attributes;
  void* begin;
  size_t size;
  pthread_getattr_np(pthread_self(), &attributes);
  pthread_attr_getstack(&attributes, &begin, &size);
  assert(begin == stack && size == kStackSize);
  while (started_count != (long)number) continue;
  pthread_exit(number);
}

int main(void) {
  stack = aligned_alloc(4096, kStackSize);
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstack(&attributes, stack, kStackSize);
  for (long number = 1; number <= 2; ++number) {
    pthread_t thread;
    void* result;
    pthread_create(&thread, &attributes, check_stack, (void*)number);
    ++started_count;
    pthread_join(thread, &result);
    assert(result == (void*)number);
  }
  free(stack);
}
