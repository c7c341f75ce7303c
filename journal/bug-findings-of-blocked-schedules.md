# A blocked schedule dropped its races

- **Found by:** the independent tester of the clients, by reading.
- **Symptom:** A program that raced and then called `fork`, or passed `max_steps` in its root, showed only the refusal or the limit.
- **Cause:** A blocked record has a cause and no findings.
- **Fix:** The cause names the kind and location of the first race or memory error that is not suppressed. Recording the schedule as explored with that
  finding would let a run be "complete" although the schedule never ended, and exit with 0 under a baseline that knows the race.
- **Cost:** None. The exit code stays 3, and the finding has no bug ID; that needs a stored record that is both blocked and failing.
- **Tests:** tests/semantics/test_blocked_findings.py.

## What remains

`test_race_before_a_refused_call_is_a_bug` is an expected failure. A chunk stores either a cause or findings in a record's details, so a fix changes the chunk format, the
summaries and the reports. It was not attempted.
