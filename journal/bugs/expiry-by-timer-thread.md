# An entry that the timer thread itself expires is a bug after any stall (open)

- **Found by:** independent testing of the core.
- **Symptom:** `put(1, 1); assert(get(1) == 1);` on a cache with a lifetime of 60 s, whose sweeper waits 100 s, has exit code 1 after a stall of 100 s. With a separate timer thread it is a timing assumption.
- **Cause:** Run 2 of the control schedules calls a failure a bug if it needs only the woken thread to see the time.
- **A failed attempt:** Without run 2, this test had exit code 0. But a lost update against such a sweeper went from a bug to `blocked`, and to exit code 0 if the lease had begun over 64 readings earlier.
  [No execution tells the two programs apart](race-with-expiry.md), and the missed bug is worse.
- **Test:** the expected failure `test_expiry_by_the_timer_thread_is_a_timing_assumption` in tests/semantics/test_control_fidelity.py.
