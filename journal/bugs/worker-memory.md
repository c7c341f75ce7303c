# A worker could be killed for its tests' memory

**Found by** the night on 1,000 machines and the review of the manual.

**Cause.** A test may need more than the control group has. The kernel then kills the largest process, which need not be a test if there are many.

**Fix.** Test processes have the highest `oom_score_adj`. A killed one is an infrastructure error, and is retried.
Test: `SandboxTest.IsKilledFirstWhenMemoryRunsOut`, which checks the score; no real control group was exhausted.

With `memory.oom.group` the kernel kills every process regardless. A worker cannot prevent that without a delegated control group: Linux has no limit on
one process's resident memory, the runtime needs unlimited address space, and a test can allocate any reserve between two checks. No stored result is lost.

See also [`memory.oom.group`](oom-group.md), [lost machines](lost-machines.md) and [the exit of the memoizing process](memoizing-process-exit.md).
