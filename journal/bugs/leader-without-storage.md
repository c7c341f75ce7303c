# A leader that was cut off from storage stayed the leader

**Found by** independent testing of the cluster fixes, by reading, as a regression of [an earlier fix](cut-link-stalls-limited-run.md).

**Symptom.** With one worker drained and the other down, a stopped run was not sealed until the leader's links returned.
The same happened with all workers down, which was no regression.

**Cause.** Eligibility was one bit, for both storage and workers. Without a usable worker no coordinator had it, and then all owned partitions.

**Fix.** Eligibility is a rank, and the coordinators with the highest one own the partitions. Reaching the storage nodes outranks any worker.

**Cost.** The coordinators' keys in etcd have three more values. An earlier coordinator reads them as `standby`.

**Test.** `RecoveryTest.ALeaderWithoutStorageYieldsAlthoughNoWorkerAcceptsWork`.
