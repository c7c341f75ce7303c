# `retention_disk_mib` deleted a run before its client had the report

**Found by** independent testing of the cluster's histories.

**Cause.** Only the newest sealed run was exempt. Of two runs that ended together, one could be deleted within 0.5 s of its seal.

**Fix.** The disk limit deletes no run in the first 15 s after its seal.

**Cost.** A node can exceed the limit for 15 s longer. A client that is disconnected for longer can still find its run expired.

**Test.** `RecoveryTest.TheDiskLimitDeletesNoRunBeforeItsWaitingClientHasTheReport`.
