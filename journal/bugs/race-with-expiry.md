# A race with the expiry of a lease was a timing assumption

- **Found by:** independent testing of the fixes for controls.
- **Symptom:** A timer wakes a sweeper, which resets `count` once a lease has expired. `renew_lease(); ++count; assert(++count == 2);` had exit code 0.
  So had a race with a second sweep whose deadline comes from a reading in the first.
- **Cause:** Runs 3 and 4 show the time before the reading that begins the lease. The sweep is then skipped, so they pass whatever it does.
- **Fix:** The stall moves back toward that reading, which a search over the last 64 readings finds. Each position runs with and without the expiry. If the other
  threads' segments differ, none of them waits for a lock, and the check passes, the failure depends on the moment of the expiry. The schedule is then `blocked`.
  Without the condition on locks, a correct renewal under a mutex was blocked.
- **Cost:** One more replay for most failures by an expiry, and up to about 40. A correct test is blocked if it sets state after its lease has become visible, and an expiry resets that state.
- **Tests:** `test_race_with_an_expiry_is_blocked`, and `test_expiry_of_a_renewed_lease_is_a_timing_assumption` for the other direction.

## What remains

The verdict is not "bug", so the `fixed_delay` variant of `test_lost_update_against_a_periodic_sweep_is_a_bug` stays an expected failure. No execution can decide it: the same program is a correct
test of a session with a lifetime, which stores a value and reads it back. A lease that began more than 64 readings before the stall is not found, and is still excused
(`test_race_with_the_expiry_of_an_old_lease_is_not_excused`, an expected failure).
