// Each thread keeps a value in an MMX register across a locked instruction of one assembly
// statement. -DFIXED uses an SSE register.
#include <assert.h>
#include <pthread.h>

#ifdef FIXED
#define REGISTER "xmm0"
#else
#define REGISTER "mm0"
#endif

static int count;

static void* copy_value(void* value) {
  void* copy;
  __asm__ volatile("movq %2, %%" REGISTER "\n\tlock incl %1\n\tmovq %%" REGISTER ", %0\n\temms"
                   : "=r"(copy), "+m"(count)
                   : "r"(value)
                   : REGISTER, "memory", "cc");
  assert(copy == value);
  return NULL;
}

int main(void) {
  pthread_t thread;
  pthread_create(&thread, NULL, copy_value, (void*)1);
  copy_value((void*)2);
  pthread_join(thread, NULL);
}
