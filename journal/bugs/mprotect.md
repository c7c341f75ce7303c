# mprotect was no conflicting access

- **Found by:** independent testing of the verdicts.
- **Symptom:** Threads that unprotected, changed and protected one page without a lock passed in one schedule.
- **Cause:** `mprotect` of anonymous memory was no step, and no switch precedes a plain store.
- **Fix:** It is a step once a thread exists, and races with the unordered plain accesses that it forbids. `store_during_protection.c` now
  stores atomically, so that it still tests the crash alone.
- **Tests:** `unordered_mprotect.c` in tests/regressions.
