// Child processes for the test programs.
#pragma once

#include <errno.h>
#include <signal.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include "test_threads.h"

// The child exits with code 0 after `function`.
static inline pid_t start_child(ThreadFunction function) {
  const pid_t child = fork();
  if (child < 0) abort();
  if (child != 0) return child;
  function();
  _exit(0);
}

static inline int wait_for_status(pid_t child) {
  int status = -1;
  if (waitpid(child, &status, 0) != child) abort();
  return status;
}

static inline void join_child(pid_t child) {
  if (wait_for_status(child) != 0) abort();
}

static inline void kill_child(pid_t child) {
  if (kill(child, SIGKILL) != 0 || wait_for_status(child) != SIGKILL) abort();
}

static inline void* map_shared_memory(size_t size) {
  void* memory = mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) abort();
  return memory;
}

static inline void send_byte(int descriptor) {
  if (write(descriptor, "x", 1) != 1) abort();
}

// Returns false at the end of the stream.
static inline bool receive_byte(int descriptor) {
  char byte = 0;
  return read(descriptor, &byte, 1) == 1;
}
