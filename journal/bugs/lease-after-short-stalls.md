# An expiry after two short stalls was a false bug

- **Found by:** independent testing of the core; a regression of df96f13.
- **Symptom:** With a tick of 1 s, two consecutive stalls of main expired a lease of 1.5 s, and that schedule was a bug.
- **Cause:** The lead of run 4 omitted the first stall, which is short, and was then reduced by `max_stall` again.
- **Fix:** The lead starts from the longest pending stall. That program still has a bug by the rules, where main runs between the stalls.
- **Tests:** `test_expiry_after_two_short_stalls_is_a_timing_assumption`.
