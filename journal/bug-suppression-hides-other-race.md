# A suppression hid races that it did not match

**Found by** an independent tester of the clients.

## Other variables at the same instruction (fixed)

- **Symptom:** `race:^hit_count$` also hid the race on `balance` if one loop updated both.
- **Cause:** The reporter kept one finding per pair of stacks, and the rule was tested against its address.
- **Fix:** It keeps one per address of a global too, until the schedule has 256 findings. The record merges those with one location, as before.
- **Cost:** Up to 256 more raw findings to symbolize in a schedule with races on a global array.
- **Test:** `test_rule_for_a_variable_keeps_the_races_on_others` in `tests/semantics/test_suppressions.py`.

## Later accesses to the same bytes (open)

A callback returns early if the segment has marked its bytes, so the reporter sees only a step's first read and first write. If a rule matches
those, the later accesses pass. An access also replaces the earlier ones that happen before it. No fix was built. One must tell the runtime that rules
exist, since reporting each line of each race would change the bugs of all other programs, and it must bound the repeated accesses of a loop equally in both executors.
`test_suppressed_access_does_not_hide_a_later_one` is the expected failure.
