# With `memory.oom.group`, a test kills its worker

**Found by** the review of the manual (K43).

**Cause.** The kernel kills every process in the victim's control group, and tests share the worker's. No stored result is lost.

**Open.** The kernel's cgroup-v2 document leaves two remedies: a control group of their own for the tests, which needs delegation, and an `oom_score_adj` of -1000 for the worker,
which needs `CAP_SYS_RESOURCE`. An unprivileged container has neither, and [polling cannot replace them](bug-worker-memory.md). Neither was built for privileged workers,
and the kill was not reproduced: the test machine has no version 2 memory controller.

**Test.** `SandboxTest.HasItsOwnControlGroup`, an expected failure. It shows the shared group, not the kill.
