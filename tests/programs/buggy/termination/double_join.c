// Two callers of stop_worker can both find it running.
// outcomes: pass crash
#include "test_threads.h"

pthread_t worker;
atomic_bool is_running = true;

static void run_worker(void) {}

static void stop_worker(void) {
  if (!is_running) return;
  is_running = false;
  pthread_join(worker, NULL);  // finding
}

int main(void) {
  worker = start_thread(run_worker);
  RUN_THREADS(stop_worker, stop_worker);
}
