// An exception that leaves a thread terminates the process.
// outcomes: pass crash
#include <atomic>

#include "test_threads.h"

std::atomic<bool> is_ready;

void set_ready() { is_ready = true; }

void check_ready() {
  if (!is_ready) throw 1;
}

int main() { RUN_THREADS(set_ready, check_ready); }
