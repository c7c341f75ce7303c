# A race with an expiry was still excused if the timer thread read the clock

- **Found by:** independent testing of the core.
- **Symptom:** The race of [race-with-expiry.md](race-with-expiry.md) had exit code 0 if the timer used `wait_for`, a timed wait or any other reading.
- **Cause:** A binary search advanced the last N readings until the lease stayed valid. But a stall adds to the timer thread's clock offset, so advancing that thread,
  or its creator before the creation, makes the lease expire again. The search was not monotonic, and found no lease.
- **Fix:** The timer thread's readings are left out, and the search is linear from the latest reading.
- **Cost:** One replay per reading since the lease began, so up to 64 instead of 7. The correct tests that the earlier fix blocks are now blocked with such timers too.
- **Test:** `test_race_with_an_expiry_is_blocked_despite_other_readings` in tests/semantics/test_control_fidelity.py.
