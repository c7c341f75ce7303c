# The fault of a former leader still has no proven test

**Found by** the review of the tests (K46): the only directed test had passed with the fault put back, and was deleted.

`RecoveryTest.AFormerLeaderDoesNotTruncateTheRetriesOfABlockedRange` is the new attempt. It, and two variants, also passed when the fault was linked back in,
although it was not confirmed that the changed code ran. An independent reading expects it to fail, and notes that it does not assert that leadership returns
to coordinator-0. Until it fails in a full build with the fault, only the simulation covers this.
