# The return from a condition wait gave an idle loop no iteration

Testing of [change-inside-idle-iteration.md](change-inside-idle-iteration.md) found a silent "complete" where the changing thread gets the monitor's mutex by returning from `pthread_cond_wait`.

That thread had arrived at its operation long before, and with the condition variable as its object. An arrival at a signal now counts as one at the mutex of each waiter.
[A timeout or a cancellation](timeout-grants-no-iteration.md) was fixed later. The test is `idle_monitor_condition_wait.c` in tests/regressions.
