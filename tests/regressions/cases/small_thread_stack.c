// A buffer of 128 KiB overflows a stack of 64 KiB.
#include <pthread.h>
static void* fill_buffer(void* argument) {
  volatile char buffer[128 << 10];
  for (int index = sizeof buffer - 1; index >= 0; index -= 1024) buffer[index] = 1;
  return argument;
}
int main(void) {
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, 64 << 10);
  pthread_t worker;
  pthread_create(&worker, &attributes, fill_buffer, NULL);
  pthread_join(worker, NULL);
}
