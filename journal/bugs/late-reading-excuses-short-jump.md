# A late reading excused every later stall or delay

- **Found by:** independent testing of the core.
- **Symptom:** A check that delays of 101 ms fail was a timing assumption if the late reading came first.
- **Cause:** A late reading takes all of `max_stall`, and delays add up over the schedule.
- **Fix:** One more replay shortens the delays until the schedule stays within `max_stall`. If the same check fails, that is a bug.
- **Cost:** Up to two replays for a failure after a delay. The delays get equal shares, so a failure that needs 700 ms and 100 ms is still excused.
- **Tests:** `test_late_reading_does_not_excuse_a_later_short_jump`; `test_unequal_delays_within_max_stall_are_a_bug` is an expected failure.
