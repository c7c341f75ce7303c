# Futex calls differed from Linux (core C10, C12)

- **Found by:** independent testing of the core.
- **Symptom:** A wake of `UINT_MAX` waiters, or one without the private flag of its waiter, passed although it hangs on Linux. A wake of 0
  gave a false deadlock. A load after `EAGAIN` could read the expected value.
- **Cause:** The count was unsigned, the flag was dropped, and the comparison was no read for coherence.
- **Fix:** The count is signed and at least 1, a wake reaches only waiters with its own flag, and the comparison is a relaxed read.
- **Tests:** `futex_wake_arguments.c` and `stale_read_after_futex_comparison.c` in tests/regressions.
