# A bug's example lacked its output or its deviations

**Found by** independent testing of the executors.

**How it showed.** After `--fail-fast`, a bug had no output. After one killed replay process, a complete report had no explanation of a stale read.

**Cause.** An estimator's probe, which is never stored, became the executor's best example, so stored ones were not replayed. `explain_deviations` took
the empty result of a failed process.

**Fix.** The executor forgets its examples after an estimate and at the start of each range, since a split discards executions too. That costs one replay per bug and
range. A failed explanation is an infrastructure error, which the worker retries. A failed root no longer sets the step count from which samples are drawn.

**Test.** `ExecutionBeforeAnEstimateIsNoBestExample` and `FailedExplanationOfADeviationIsNoResult` in tests/unit/executor.
