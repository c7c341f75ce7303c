# `run` exited with 4 if an outage began just after "started run"

**Found by** independent testing of the cluster's core.

**Symptom.** `run` gave up after 10 s of an outage, while its run went on.

**Cause.** `wait_for_run` retried only after one of its own queries had succeeded. It also read the baseline's bugs outside its retry loop.
And a call asked at most three coordinators before its timeout, if they were silent.

**Fix.** Any answer on the connection counts as contact, which covers `resume` and `cancel` too. The baseline is read inside the loop.
A slow call asks one more coordinator every 0.5 s.

**Tests.** `RecoveryTest.WaitingOutlasts*` and `ACommandReachesTheOnlyLiveCoordinatorOfFive`.
