// Two threads update the state of drand48, which libc does not lock. -DFIXED gives each its own.
#include "test_threads.h"

static void draw_number(void) {
#ifdef FIXED
  unsigned short state[3] = {1};
  erand48(state);
#else
  drand48();
#endif
}

int main(void) { RUN_THREADS(draw_number, draw_number); }
