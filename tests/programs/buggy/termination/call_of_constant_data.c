// A function pointer briefly points to constant data, whose bytes would be a valid function.
// outcomes: pass crash
// minimum_preemptions: 1
// fallback: code outside
#include "test_threads.h"

static const unsigned char kReturnInstruction[] = {0xc3};

static void do_nothing(void) {}

static void (*_Atomic target)(void) = do_nothing;

static void replace_target(void) {
  target = (void (*)(void))kReturnInstruction;
  target = do_nothing;
}

static void call_target(void) {
  void (*function)(void) = target;
  function();  // finding
  target = do_nothing;
}

int main(void) { RUN_THREADS(replace_target, call_target); }
