// Commands on different files order nothing.
// outcomes: data_race
#include <pthread.h>
#include <stdlib.h>

static volatile int value;

static void* write_value(void* unused) {
  value = 1;  // finding
  return system("touch a") == 0 ? unused : NULL;
}

int main(void) {
  pthread_t thread;
  pthread_create(&thread, NULL, write_value, NULL);
  const int status = system("touch b");
  value = 2;  // finding
  pthread_join(thread, NULL);
  return status;
}
