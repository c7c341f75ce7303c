# `cancel` waited 30 minutes on full nodes

**Found by** the author of full-disks.md.

**Symptom.** If no majority could catch up within its reserve, `cancel` stopped the run and then waited without a message.

**Cause.** It waited for the seal as `run` does, and took "cannot be sealed" for an outage.

**Fix.** After 10 s of such errors it exits with 4. The message has the cause, says that the run has stopped, and names `wait` and `delete`.
The run is sealed by itself once there is space. Sealing it earlier would break invariant 6.

**Cost.** `cancel` no longer waits through an outage that begins after the stop.

**No fix is possible** for `report` of a running run while one node is down and another has used up its reserve. Take a chunk that only the third node lists.
If the lost node has it, it may have been counted, and the count must not fall. If not, it is on no majority and must not count. The reader cannot tell,
and the only way out is a write to the full node. That write is also refused while some reserve is left, because an exploring run would spend the space
of its own seal; after `cancel` it is allowed. Likewise, no change can be made durable on disks without a free byte.

**Tests.** `FullDiskTest.CancellingEndsWithTheCauseIfTheRunCannotBeSealed`. The test after it is the expected failure for `report`.
