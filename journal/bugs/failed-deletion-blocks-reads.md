# Without a free byte on a majority, a failed `delete` makes all runs unreadable

**Found by** independent testing of the cluster's histories.

**Symptom.** `list` and `report` exit with 4 until space is added. Nothing is lost.

**Cause.** The failed change leaves a catalog record on one node. The others reopen their stores after each failed copy of it, and a reader must commit it before it answers.

**Fix.** A store that is open only for reading refuses writes without another reopening, until space is freed. The node stays caught up if the reopened store
has every write that it had synced. A read ignores a record that a caught-up majority lacks, exactly as if it had reached only that majority.

**Open.** A full node that restarts cannot tell a record that it never accepted from one that a rollback took, so it must copy the record before it counts again.
A copy in memory would not help: a reader would then have to commit the record, which needs a write on a majority.

**Test.** `RecoveryTest.RunsStayReadableAfterADeletionFailedWithoutAnyFreeSpace`. Its step with the restart is an expected failure.
