// A slot identifies its owner by the address of a thread-local variable, and is not released at the
// thread's end.
#include <assert.h>
#include <pthread.h>
#include <stdint.h>

static _Thread_local int identity;
static _Atomic uintptr_t slot_owner;

static void* claim_slot(void* unused) {
#ifdef CONTROL
  const uintptr_t own_id = pthread_self();
#else
  const uintptr_t own_id = (uintptr_t)&identity;
#endif
  assert(slot_owner != own_id);
  slot_owner = own_id;
#ifdef FIXED
  slot_owner = 0;
#endif
  return unused;
}

int main(void) {
  for (int index = 0; index < 2; ++index) {
    pthread_t thread;
    pthread_create(&thread, NULL, claim_slot, NULL);
    pthread_join(thread, NULL);
  }
}
