# `status` of a running run hid its blocked prefixes

**Found by** independent testing of the dashboard.

**Symptom.** `report` named a blocked program's cause, while `status` and the dashboard showed none.

**Cause.** Only the audit computed blocked groups, and a live result uses summaries, which have no causes.

**Fix.** The verifier already reads each chunk with a blocked record. It now keeps those records until a pass covers their prefixes.
The children of a schedule that reached the step limit still appear only in `report`; `status` shows that schedule's bug.

**Cost.** A coordinator keeps the prefix and the cause of each blocked record of a running run.

**Test.** `RecoveryTest.TheStatusOfARunningRunHasABlockedPrefixUntilItRuns`.
