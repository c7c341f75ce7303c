// The child's failure is a bug although the parent ignores its status.
// outcomes: pass assertion
// minimum_preemptions: 1
#include "test_processes.h"

static atomic_bool* is_ready;

static void run_child(void) { assert(*is_ready); }  // finding

int main(void) {
  is_ready = map_shared_memory(sizeof *is_ready);
  const pid_t child = start_child(run_child);
  *is_ready = true;
  wait_for_status(child);
}
