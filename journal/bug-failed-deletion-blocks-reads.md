# Without a free byte on a majority, a failed `delete` makes all runs unreadable

**Found by** the independent tester of the cluster's histories.

**Symptom.** `list` and `report` exit with 4 until space is added. Nothing is lost.

**Cause.** The failed change leaves a catalog record on one node. The others reopen their stores after each failed copy of it, and a reader must commit it before it answers.

**Open.** No fix was attempted, for lack of time. A preallocated file that a node releases for catalog writes would avoid the state.

**Test.** `RecoveryTest.RunsStayReadableAfterADeletionFailedWithoutAnyFreeSpace`, an expected failure.
