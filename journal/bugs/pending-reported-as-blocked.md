# One worker's past fault made every pending prefix `blocked`

**Found by** independent testing of the cluster's core, and by the code review.

**Symptom.** After one of two workers had failed on the root, a run that its deadline stopped listed all unexplored prefixes as `blocked`. So did later runs with that baseline.

**Cause.** The audit gave the cause of any blocked copy of an explored record to its whole subtree.

**Fix.** Limiting the cause to the failed lease's range would not suffice: that range is often a whole pass, which a healthy worker is exploring when the run stops.
Dropping the rule would hide the cause if no worker can replay the root. The chunks cannot tell these cases apart, but the leader can. It marks
the programs whose attempts are used up before it seals, and the rule applies only to those. The mark is the version of the sealed chunk set, so
listings agree with the report. Sets of earlier releases count as marked, and read as before.

**Cost.** Version 2 of the chunk set, which earlier releases cannot list.

**Tests.** `RecoveryTest.OneFaultyWorkerLeavesUnexploredPrefixesPending` and `ARootThatNoWorkerCanReplayBlocksItsDescendantsUntilAResume`.
The verifier's property test now draws both states.

**The independent test's script no longer sets up its fault.** It renames the worker's cache directory, which the worker now [creates again](removed-worker-directory.md),
so renaming it back fails with "Directory not empty". The first test above has another trigger: one worker fails every schedule, and the test asserts that it did.
