# One node with old certificates ended a waiting `run` at the next outage

**Found by** independent testing of the operator's tools.

**Symptom.** `run` exited with 4 while the other coordinator restarted.

**Cause.** The wait took any node's failed verification for a rotation of the client's own authority.

**Fix.** It ends only if the verification fails for every coordinator.

**Cost.** After a rotation, a command with the old bundle waits while one coordinator is down.

**Test.** `RecoveryTest.WaitingOutlastsAnOutageBesideACoordinatorWithOldCertificates`.
