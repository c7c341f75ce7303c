// The statement has one access to shared memory, which is therefore atomic.
#include "test_threads.h"

_Thread_local long thread_id;
long owner;

static void publish_id(void) {
  __asm__ volatile("movq %%fs:thread_id@tpoff, %%rax; movq %%rax, %0" : "=m"(owner) : : "rax");
}

int main(void) { RUN_THREADS(publish_id, publish_id); }
