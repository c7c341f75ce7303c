# A run kept more cores than `--jobs` after a worker's pause

**Found by** independent testing of the cluster's core.

**Symptom.** A run with `--jobs 1` kept two cores after its worker was silent for 8 s.

**Cause.** The silent worker's slot was replaced, and it returned with its assignment. The limit was checked only when a slot was added.

**Fix.** Each placement first releases the slots above a run's limit, idle ones first.

**Test.** `RecoveryTest.ARunReturnsToItsSlotLimitAfterAWorkerWasPaused`.
