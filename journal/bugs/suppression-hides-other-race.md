# A suppression hid races that it did not match

**Found by** independent testing of the clients.

## Other variables at the same instruction (fixed)

- **Symptom:** `race:^hit_count$` also hid the race on `balance` if one loop updated both.
- **Cause:** The reporter kept one finding per pair of stacks, and the rule was tested against its address.
- **Fix:** It keeps one per address of a global too, until the schedule has 256 findings. The record merges those with one location, as before.
- **Cost:** Up to 256 more raw findings to symbolize in a schedule with races on a global array.
- **Test:** `test_rule_for_a_variable_keeps_the_races_on_others` in `tests/semantics/test_suppressions.py`.

[suppressed-access-hides-others.md](suppressed-access-hides-others.md) covers the later accesses to the same bytes.
