# A paused coordinator extended a run's deadline

**Found by** independent testing of the cluster's histories.

**Symptom.** A run with `--deadline 40s` stopped after 71 s.

**Cause.** A coordinator counted from when it first saw the run, unless it had just started.

**Fix.** If its last catalog refresh is over 2 s old, it takes the run's age from the wall clock, bounded by the time since that refresh.

**Test.** `LifecycleTest.ACoordinatorThatIsPausedAtTheSubmissionKeepsTheDeadline`.
