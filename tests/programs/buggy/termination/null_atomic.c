// An atomic operation on a null pointer is the program's crash.
// outcomes: pass crash
#include "test_threads.h"

static atomic_int value;
static atomic_int* _Atomic pointer = &value;

static void use_pointer(void) {
  atomic_fetch_add(atomic_load(&pointer), 1);  // finding
}

static void clear_pointer(void) { pointer = NULL; }

int main(void) { RUN_THREADS(use_pointer, clear_pointer); }
