# A `cancel` that had taken effect did not say so after a denial

**Found by** independent testing of the clients' histories, once, during `cluster rotate`.

**How it showed.** `cancel` exited with 4 and named only the certificate, although the run had stopped.

**Cause.** Only an outage of the wait for the report got the explanation.

**Fix.** A denial gets it too.

**Test.** `FullDiskTest.ADenialAfterCancellingSaysThatTheRunHasStopped`.
