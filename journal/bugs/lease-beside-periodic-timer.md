# A lease beside a periodic timer was a false bug

- **Found by:** independent testing of the fixes for controls; a regression against c361bf4.
- **Symptom:** Main takes a 5 s lease and checks it at once. A 10 s ticker wakes a sweeper that expires it. 14 of the 30 failing schedules were bugs.
- **Cause:** Run 3 shows each stall's time from the start of its own wait. If that wait starts after main's reading, as a second tick or a
  ticker that has not started does, the lease still expires.
- **Fix:** A fourth run gives the stalled threads the time of all long stalls from the timer thread's creation on. Accepting run 2 instead would
  excuse every race with a sweep that compares times, since the sweeper skips its work there. In run 4 that sweep still runs, unless its
  deadline comes from a stalled thread's reading.
- **Cost:** One more replay for such failures. A real race with a sweep is a timing assumption if a third thread's timer wakes the sweeper, and the
  sweep's deadline comes from a reading of the stalled thread after that timer thread's creation. Such a program has the shape of the lease.
- **Tests:** `test_expiry_beside_a_periodic_timer_is_a_timing_assumption`, and `test_lost_update_against_a_periodic_sweep_is_a_bug` for the other direction.

Such a race is now `blocked`; see race-with-expiry.md.
