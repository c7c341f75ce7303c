# Only samples guarded `auto` against its own errors

**Found by** the review of the journal: three reuse techniques were newer than their last review.

**How it showed.** No failing program was known. Independent testing of the executors then found several by reading:
rollback-before-first-thread.md, stale-stack-traces.md, registers-across-segments.md and snapshot-guard.md.

**Cause.** State outside the keys and the undo log, which no generator varied.

**Fix.** docs/contributors/schedule-state.md lists each piece of state and how it is restored, keyed or reset. At run time, the guard is
still a sample; only `--executor replay` avoids memoization.

**Test.** `test_executors_agree_on_hidden_state`; test_equivalent_schedules.py, also with a tiny cache.
