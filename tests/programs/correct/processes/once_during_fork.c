// A child runs a pthread_once routine again if another thread was in it at the fork.
#include "test_processes.h"

static pthread_once_t once = PTHREAD_ONCE_INIT;
static atomic_int is_initialized;

static void initialize(void) { is_initialized = 1; }

static void require_initialization(void) {
  pthread_once(&once, initialize);
  assert(is_initialized);
}

static void run_child(void) { join_child(start_child(require_initialization)); }

int main(void) { RUN_THREADS(require_initialization, run_child); }
