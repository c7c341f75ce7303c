# A sampling run that tested nothing looked clean

**Found by** independent testing of the clients.

**How it showed.** If every sample was blocked, the summary read "no bugs", and JUnit had `skipped`, as for a clean run. The note named the
prefix `root`, which was never stored.

**Cause.** The formats took every sampling run for one that is incomplete by design.

**Fix.** The summary counts blocked and diverged samples, JUnit has an `error`, and the page shows the cause beside the status. The exit
code stays 3, which never meant a pass.

**Test.** `test_blocked_samples_do_not_look_clean`.
