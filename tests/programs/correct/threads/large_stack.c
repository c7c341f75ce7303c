// A thread gets the stack size of its attributes.
#include "test_threads.h"

enum { kArrayBytes = 24 << 20 };

static void* use_stack(void* argument) {
  volatile char bytes[kArrayBytes];
  for (int index = kArrayBytes - 1; index >= 0; index -= 1 << 16) bytes[index] = 1;
  return argument;
}

int main(void) {
  pthread_t thread;
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, 32 << 20);
  assert(pthread_create(&thread, &attributes, use_stack, NULL) == 0);
  join_thread(thread);
}
