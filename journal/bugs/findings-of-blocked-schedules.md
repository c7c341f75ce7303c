# A blocked schedule dropped its races

- **Found by:** independent testing of the clients, by reading.
- **Symptom:** A program that raced and then called `fork`, or passed `max_steps` in its root, showed only the refusal or the limit.
- **Cause:** A blocked record has a cause and no findings.
- **Fix:** The cause names the kind and location of the first race or memory error that is not suppressed. Recording the schedule as explored with that
  finding would let a run be "complete" although the schedule never ended, and exit with 0 under a baseline that knows the race.
- **Cost:** None. The exit code stays 3, and the finding has no bug ID; that needs a stored record that is both blocked and failing.
- **Tests:** tests/semantics/test_blocked_findings.py.

## What remains

`test_race_before_a_refused_call_is_a_bug` is an expected failure.

**A failed attempt.** A prototype stored such a schedule as explored, with the race as its finding. The race got an ID, a replay and exit code 1. But `race(); fork(); assert(0);` was then
"complete at bound 2: 1 schedule, 1 bug": the report named no refusal, missed the assertion, and a later run reused it as a complete baseline. That false "complete" is worse than exit code 3.
A record holds either a cause or findings, so a sound fix changes the chunk format, the summaries, the verifier and the reports.
