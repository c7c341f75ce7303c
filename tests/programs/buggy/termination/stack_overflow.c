// Unbounded recursion on one order of two threads.
// bound: 0
// outcomes: pass crash
// fallback: a stack overflow
#include "test_threads.h"

static atomic_int depth_limit = -1;

int descend_stack(int depth) {
  volatile char frame[1024];
  frame[depth & 1023] = 1;
  return depth == 0 ? 0 : descend_stack(depth - 1) + frame[depth & 1023];
}

static void set_limit(void) { depth_limit = 3; }

static void use_limit(void) { descend_stack(depth_limit); }

int main(void) { RUN_THREADS(set_limit, use_limit); }
