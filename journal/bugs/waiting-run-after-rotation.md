# A waiting `run` never ended after `cluster rotate`

**Found by** independent testing of the storage fixes. It was a regression of those fixes, and was not released.

**How it showed.** A command with the former certificates waited without end.

**Cause.** A failed handshake counted as an outage, for which the wait has no limit.

**Fix.** An unverifiable certificate ends the wait.

**Test.** `test_rotation_ends_a_waiting_command`.
