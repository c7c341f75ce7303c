// A store without notify_one leaves std::atomic::wait blocked.
// outcomes: pass deadlock
#include <atomic>

#include "test_threads.h"

std::atomic<int> state;

void wait_for_state() { state.wait(0); }

void set_state() { state = 1; }

int main() { RUN_THREADS(wait_for_state, set_state); }
