# Two readers that back off gave a false hang (core C5)

- **Found by:** independent testing of the core.
- **Symptom:** The writer of a read-write spin lock never saw a reader count of 0, and the schedule passed `max_steps`.
- **Cause:** A reader's spin is first detected at its load of the writer's flag, so it was always disabled with the count raised. The two readers enable
  each other, so the rule that advances obstructing loops when no thread is enabled never applied.
- **Fix:** A loop that another thread has enabled is next disabled where its counter is at rest, which the direction of the thread's first update
  shows. All such loops use the same extreme at the same time; an earlier attempt let each vary its own point, and still gave 11 hangs. After
  two rounds per thread they change to the other extreme, for a thread that waits for a raised count.
- **Cost:** Other schedule counts for programs with such loops. Loops that change an object by a store, an exchange or a lock are unaffected.
  A thread that waits for the raised count still has over 19,000 schedules at bound 1, through free switches.
- **Tests:** `reader_backoff_false_hang.c` in tests/regressions; `test_readers_that_back_off_let_a_spinning_thread_proceed`.
