# One cut link stalls a run with `--jobs`

**Found by** independent testing of the cluster's histories.

**Symptom.** A run with `--jobs 1` idles for as long as its worker cannot reach the coordinator that is not the leader.

**Cause.** Only a partition's owner grants its ranges. The leader does not know of the failing link, and keeps the run's only slot on that worker.

**Fix.** Heartbeats name the failing links. Until a program has a slot on a worker that reaches every owner, the leader gives it none on another worker,
and takes its idle ones away. A coordinator that hears only drained workers gives up its partitions.

**Cost.** One new field in the heartbeat.

Several cuts that leave no such worker have [a fix of their own](no-worker-reaches-all-owners.md).

**Tests.** `RecoveryTest.ARunWithOneSlotEndsDespiteOneCutLink` and `RecoveryTest.ACoordinatorThatHearsOnlyADrainedWorkerOwnsNoPartition`.
