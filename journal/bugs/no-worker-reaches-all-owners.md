# A run with `--jobs` stalled while no worker reached all coordinators

**Found by** the author of the fix for [one cut link](cut-link-stalls-limited-run.md).

**Symptom.** With each worker connected to a different coordinator, a run with `--jobs 1` stalled until a link returned.

**Cause.** Each coordinator heard a worker and kept its partitions, but the run's only slot could get the ranges of only one.

**Fix.** A coordinator lowers its [eligibility](leader-without-storage.md) if none of its workers reaches all owners whose names precede its own.
The first owner never yields for this reason, so ownership does not oscillate, and the last remaining owner has a worker that reaches all.
It first waits for the lease timeout and the metadata lease, 8 s, since a dead owner looks the same until its key expires.

**Cost.** The workers that reach only such a coordinator get no work until a link returns.

**Test.** `RecoveryTest.ARunEndsAlthoughNoWorkerReachesAllCoordinators`, with two and three coordinators.
