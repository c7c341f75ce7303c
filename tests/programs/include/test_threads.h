// Thread creation for the test programs.
#pragma once

#include <assert.h>
#include <pthread.h>
#include <stdbool.h>
#include <stdlib.h>

#ifndef __cplusplus
#include <stdatomic.h>
#endif

typedef void (*ThreadFunction)(void);

static inline void* call_thread_function(void* function) {
  ((ThreadFunction)function)();
  return NULL;
}

static inline pthread_t start_thread(ThreadFunction function) {
  pthread_t thread;
  if (pthread_create(&thread, NULL, call_thread_function, (void*)function) != 0) abort();
  return thread;
}

static inline void join_thread(pthread_t thread) {
  if (pthread_join(thread, NULL) != 0) abort();
}

// Creates a thread for each element of the null-terminated `functions`, then joins them in order.
static inline void run_thread_list(const ThreadFunction* functions) {
  pthread_t threads[8];
  int count = 0;
  for (; functions[count] != NULL; ++count) threads[count] = start_thread(functions[count]);
  for (int index = 0; index < count; ++index) join_thread(threads[index]);
}

#define RUN_THREADS(...)                                    \
  do {                                                      \
    const ThreadFunction functions[] = {__VA_ARGS__, NULL}; \
    run_thread_list(functions);                             \
  } while (0)
