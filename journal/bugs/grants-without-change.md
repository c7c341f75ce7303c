# Operations that changed nothing gave idle loops an iteration

Testing of [change-inside-idle-iteration.md](change-inside-idle-iteration.md) found two regressions with one cause. A store of the same value or a failed exchange granted an iteration.
With two idle loops, each grant added a free choice, so 8 ticks gave 768 schedules at bound 0 instead of 6. After 32 grants a loop counted as starved, and a missed pulse in the root passed.

A loop that only reads an object now gets an iteration only if the operation would change it. The tests are `idle_monitor_unchanged_store.c` and `idle_monitor_missed_pulse.c` in tests/regressions.
