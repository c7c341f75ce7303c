# A kill between two stores

**Problem.** Only a visible operation began a step, so a kill never fell between two plain stores to a shared mapping. A test of a robust mutex
was "complete, no bugs" without its repair after `EOWNERDEAD`, which is the one thing that such a test checks.

**Choice.** If the root schedule kills a child, the plain stores of children to shared mappings are steps. Whatever is still not explored has a name in the verdict.

## Options

| Option | Verdict |
|---|---|
| Only name the restriction | Honest, but the typical test of a kill would still test nothing. |
| A deviation of the victim's exit step that runs a part of its pending step | The executors cannot stop a segment at its Nth store. |
| A deviation at each store, which makes it a step | The bug would need three preemptions: to the child, the deviation, and back. |
| Steps in every program with a shared mapping | The stores of a program without races and kills have no other effect as steps, and each multiplies the tree. |
| Steps if the binary imports `fork`, `kill` and `mmap` | The [replaced callbacks](accepted-races.md) slow all accesses about threefold, also in the many binaries that import these and never fork. |
| **Steps if the root kills a child** | Chosen. The rules for expected deaths already follow from the root in this way. |

A schedule is the same under both rules until it has a child and a shared mapping. The first such result makes the executor run the root and, if the rule applies, restart the test's process.
So a record stays a function of the prefix, and other programs run no further root.

## Details

- **A kill of a child that has already ended counts.** In `fork(); usleep(1000); kill()`, the root's child has finished, and only a stall lets the kill hit it.
- **So does the exit of a process with other threads,** which ends them in the same way.
- **Only the first 16 stores of each thread and instruction are steps,** since a loop may fill megabytes. The 17th gives the verdict its restriction.
- **After those, one in 4,096 is.** An endless loop of stores then reaches the end of a time slice, and its parent can kill it. It was a false `hang`. A root that hangs selects the rule too.
  Suspending a child at `max_step_accesses` was rejected: its parent's timeouts would pass while it could still run, which gives false bugs if the loop is finite.
- **`strcpy`, `snprintf` and their relatives begin a step,** because `valid = 1; strcpy(name, text);` is a typical mistake. Other functions of libc do not. `memcpy` is two steps.

## Restrictions in the verdict

A record has a mask of them, so only a program that meets one has it in its verdict.

| Name | A schedule has it if |
|---|---|
| `kill` | it kills a child that may have a shared mapping, without the rule; or passes the 16 stores; or kills a write of over 255 page boundaries |
| `fork` | it forks while the process has another thread |
| `command` | it starts a shell command while the program has another thread |
| `crash` | it has crash faults and a writable shared mapping of a file |

A `fork` between two stores could be reported as a race between those stores and the child's reads. That needs the parent's access history under the child's addresses in the race filter, and was not tried.

A required death that the root lacks is still a false bug. Deciding it per schedule would take three more processes for each, and a cache by site would make a record depend on the worker's history.
