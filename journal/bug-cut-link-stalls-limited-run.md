# One cut link stalls a run with `--jobs`

**Found by** the independent tester of the cluster's histories.

**Symptom.** A run with `--jobs 1` idles for as long as its worker cannot reach the coordinator that is not the leader.

**Cause.** Only a partition's owner grants its ranges. The leader does not know of the failing link, and keeps the run's only slot on that worker.

**Open.** No fix was attempted, for lack of time. Heartbeats could name the failing links, so that the leader prefers workers that reach every owner.

**Test.** `RecoveryTest.ARunWithOneSlotEndsDespiteOneCutLink`, an expected failure.
