# A rollback kept the flag that starts happens-before

- **Found by:** independent testing of the executors.
- **Symptom:** After a weak compare-exchange before the first thread, `auto` missed a stale read and said "complete".
- **Cause:** The snapshot then precedes the first creation, and `HappensBefore::is_concurrent_` was not in the undo log.
- **Fix:** It is now. We read every member of the scheduler, the models and the detectors for the same mistake;
  docs/contributors/schedule-state.md is the result. Two more values could outlive a schedule, `SyncState::displaced_value` and the
  memoizer's exempt pages, and a rollback resets both. No program is known that shows those two. The page also lists the exceptions that
  remain.
- **Tests:** `weak_exchange_before_first_thread.c` in tests/regressions; `test_executors_agree_on_hidden_state`, whose generator also covers
  the registers and the stack traces.
  On c361bf4, with the operations of one fault at a time, `auto` and `replay` differ for 6, 4 (9) and 1 (11) of its first 12 seeds.
