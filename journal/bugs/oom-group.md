# With `memory.oom.group`, a test kills its worker

**Found by** the review of the manual.

**Cause.** The kernel kills every process in the victim's control group, and tests share the worker's. No stored result is lost.

**Open: an unprivileged container permits no fix.** The kernel's cgroup-v2 document says that all tasks of the group and of its descendants are killed together.
So the worker survives only if it is exempt, if the OOM killer runs in a lower group, or if it never runs.

| Remedy | Why it fails |
|---|---|
| `oom_score_adj` of -1000, the only exemption | The kernel's proc document requires `CAP_SYS_RESOURCE` for it |
| A lower group with its own `memory.max`, or clearing `memory.oom.group` | Both write to the cgroup file system, which such a container mounts read-only |
| `RLIMIT_RSS` | getrlimit(2) gives it no effect since Linux 2.4.30. Tried: a process with a limit of 16 MiB reached 141 MiB |
| `RLIMIT_DATA` or `RLIMIT_AS` | They count reserved addresses. Tried: with 8 GiB and 64 GiB, the address space check before a run fails for an empty test |
| Polling | [It exists](worker-memory.md), but a test can allocate any reserve between two checks |

A runtime that reserves no addresses could use those limits, but they apply per process and omit page tables, so they would not bound the group either.
Nothing was built for privileged workers, and the kill was not reproduced: the test machine has no version 2 memory controller.

**Test.** `SandboxTest.HasItsOwnControlGroup`, an expected failure. It shows the shared group, not the kill.
