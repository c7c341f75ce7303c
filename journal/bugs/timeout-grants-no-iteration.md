# The timeout of a condition wait gave an idle loop no iteration

- **Found by:** independent testing.
- **Symptom:** A monitor repeats `if (get_size()) assert(get_size())` between sleeps. A consumer's `pthread_cond_timedwait` times out or is cancelled, and it empties the queue. That was "complete, no bugs" at bound 2.
- **Cause:** The waiter locks its mutex without an arrival, and [only a signal](relock-grants-no-iteration.md) stood for one. So the change never fell inside an iteration of the disabled loop.
- **Fix:** The arrival at a cancellation, and the moment at which the waiter becomes due, grant the iteration too. The bug is found at bound 1.
- **Cost:** More schedules where a disabled loop with several accesses locks the mutex of a timed wait.
- **Test:** `idle_monitor_timed_wait.c` in tests/regressions.
