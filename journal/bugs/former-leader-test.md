# The test of a former leader passed with its fault put back

**Found by** the review of the tests. Three replacements passed with the fault too.

**Cause.** The last of them never reached the state. A worker keeps its events for a coordinator that is down, so the new leader learned of the earlier attempts and
granted no retry. Also, a coordinator truncates only in its own partitions, and the short prefixes of program 0 belong to the leader.

**Fix.** The test restarts the worker, uses program 1, and asserts that the new leader grants a retry.

**Test.** `RecoveryTest.AFormerLeaderDoesNotTruncateTheRetriesOfABlockedRange`. It fails if `truncate_unplanned_leases` truncates the leases of every pass that is not open.
