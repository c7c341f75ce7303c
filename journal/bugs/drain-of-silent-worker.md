# `drain` said "there is no worker" for a configured worker

**Found by** independent testing of the cluster's core.

**Symptom.** After a coordinator's restart, a silent worker could not be drained.

**Cause.** The coordinator accepted only the names in the heartbeats that it had received.

**Fix.** It checks only the form of the name. Its own cluster file would not do, since workers are added without a restart.
The command already checks the name against the user's cluster file.

**Test.** `RecoveryTest.ASilentWorkerCanBeDrainedAfterACoordinatorRestart`.
