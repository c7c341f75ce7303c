// An illegal instruction is a crash.
// outcomes: pass crash
#include "test_threads.h"

static atomic_bool is_ready;

static void set_ready(void) { is_ready = true; }

static void check_ready(void) {
  if (!is_ready) __builtin_trap();
}

int main(void) { RUN_THREADS(set_ready, check_ready); }
