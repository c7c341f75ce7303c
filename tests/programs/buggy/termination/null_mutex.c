// Locking a null mutex is the program's crash.
// outcomes: pass crash
#include "test_threads.h"

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_mutex_t* _Atomic pointer = &mutex;

static void use_pointer(void) {
  pthread_mutex_lock(pointer);  // finding
}

static void clear_pointer(void) { pointer = NULL; }

int main(void) { RUN_THREADS(use_pointer, clear_pointer); }
