// The contents of a dead stack frame, across a step, enter the fingerprint.
#include "test_threads.h"

static atomic_ulong counter, sink;

__attribute__((noinline)) static void fill_frame(unsigned long value) {
  volatile unsigned long frame[512];
  for (int index = 0; index < 512; ++index) frame[index] = value;
}

__attribute__((noinline)) static unsigned long sum_frame(void) {
  volatile unsigned long frame[512];
  unsigned long sum = 0;
  for (int index = 0; index < 512; ++index) sum += frame[index];
  return sum;
}

static void publish_frame(void) {
  sink = sum_frame();
  fill_frame(++counter);
  sink = 0;
  sink = sum_frame();
}

int main(void) { RUN_THREADS(publish_frame, publish_frame); }
