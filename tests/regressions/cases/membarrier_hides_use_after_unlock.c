// RCU with an asymmetric fence. The reader dereferences its pointer after it leaves the critical
// section.
#define _GNU_SOURCE
#include <linux/membarrier.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static _Atomic(long*) configuration;
static atomic_int is_reading;
long observed_term;

#ifdef CONTROL
static void run_light_fence(void) { atomic_thread_fence(memory_order_seq_cst); }
static void run_heavy_fence(void) { atomic_thread_fence(memory_order_seq_cst); }
#else
static void run_light_fence(void) { atomic_signal_fence(memory_order_seq_cst); }
static void run_heavy_fence(void) {
  syscall(SYS_membarrier, MEMBARRIER_CMD_PRIVATE_EXPEDITED, 0, 0);
}
#endif

static void* read_term(void* unused) {
#ifdef UNPROTECTED
  observed_term = *atomic_load(&configuration);
#else
  atomic_store_explicit(&is_reading, 1, memory_order_relaxed);
  run_light_fence();
  long* term = atomic_load_explicit(&configuration, memory_order_acquire);
#ifdef FIXED
  observed_term = *term;
#endif
  atomic_store_explicit(&is_reading, 0, memory_order_release);
#ifndef FIXED
  observed_term = *term;
#endif
#endif
  return unused;
}

int main(void) {
  syscall(SYS_membarrier, MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED, 0, 0);
  configuration = calloc(1, sizeof(long));
  pthread_t reader;
  pthread_create(&reader, NULL, read_term, NULL);
  long* previous = atomic_exchange(&configuration, calloc(1, sizeof(long)));
  run_heavy_fence();
  while (atomic_load_explicit(&is_reading, memory_order_acquire)) {
  }
  run_heavy_fence();
  free(previous);
  pthread_join(reader, NULL);
}
