# A suppressed access hid its thread's other accesses to the same bytes

- **Found by:** independent testing of the clients.
- **Symptom:** With `race:increment_counter`, `increment_counter(&balance); ++balance;` in two threads was "complete, no bugs".
- **Cause:** A callback returns early if the segment has marked its bytes, so the reporter saw only a step's first read and first write. An access also
  replaced the earlier ones that happen before it. Rules are applied later, to symbolized findings.
- **Fix:** The executor tells the runtime whether race rules exist. If so, a callback needs a second mark to return early, which the helper of a watched page removes,
  and each access is reported once per stack. The reporter keeps the replaced accesses, and checks them if an access that is not replaced has a conflict.
- **Cost:** With race rules, each access to a page with a race calls a helper, and one race can be several bugs, one per pair of lines. Other programs are unchanged.
  The two built-in rules for libstdc++ do not enable this, since they cover the library's private bytes.
- **Tests:** `test_suppressed_access_does_not_hide_a_later_one` and `test_rule_hides_exactly_the_races_of_its_accesses` in tests/semantics/test_suppressions.py.

## What remains

Three limits keep the fix from stopping tests that work. Each has an expected failure in that file.

| Limit | Without it (calculated) |
|---|---|
| A segment reports 131,072 repetitions of one access. | A loop that polls a suppressed flag would unwind its stack 4 billion times before `max_step_accesses` ends it. |
| After 1,048,576 repetitions of all accesses, a segment reports 16 of one access. | A loop over a table would have the first limit for each element. |
| After 1,024 findings, replaced accesses are reported once per pair of instructions, which matters if a rule names a caller. | A suppressed counter with 128 call stacks in each of two threads reaches the 16,384 findings that block a schedule. |

Removing them needs a runtime that evaluates the rules, and so a symbolizer in the test process.
