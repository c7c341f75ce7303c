// A plain write to the first byte of a once flag is unordered with pthread_once.
// -DBYTE_INDEX=3 is the control. -DFIXED omits the write.
#include <pthread.h>

#ifndef BYTE_INDEX
#define BYTE_INDEX 0
#endif

static pthread_once_t once = PTHREAD_ONCE_INIT;

static void initialize_module(void) {}

static void* use_module(void* unused) {
  pthread_once(&once, initialize_module);
  return unused;
}

int main(void) {
  pthread_t user;
  pthread_create(&user, NULL, use_module, NULL);
#ifndef FIXED
  ((volatile char*)&once)[BYTE_INDEX] = 0;
#endif
  pthread_join(user, NULL);
}
