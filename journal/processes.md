# Programs of several processes

**Choice.** All processes of a schedule share one address space, and the host exchanges the cache lines in which they differ.
[The contributors' page](../docs/contributors/runtime.md#processes) describes the mechanism. Commands and `exec` have entries of their own.

## Problem

Threads of all processes must share one schedule and one kernel model. A schedule may cost at most 3 native runs, and programs of one process no more than before.
In the census of upstream suites, 9 cases of liburcu were blocked by `fork`, 6 of LevelDB by `exec`, and 109 of NuRaft by `system` or `popen`.

As a first estimate, `experiments/processes/remove_command.c` replaces `system` and `popen` by `glob` and `unlink`. Linked into NuRaft's tests, it gives these root schedules:

| Result | Cases of 109 |
|---|---|
| Passes | 71 |
| Has findings, which were not examined: data races in 16, a destroyed mutex and a use after free in 1 | 17 |
| Blocked: no control schedule shows whether a failure is a bug or a timing assumption | 17 |
| Runs `addr2line` through `popen` for a backtrace, at which the replacement aborts | 3 |
| Blocked by a handler for `SIGSEGV` | 1 |

## Measurements before the design

The programs are in `experiments/processes`. These are CPU times on a loaded virtual machine; a range is that of two runs.
Page faults are costly on that machine, so the ratios may be smaller on bare metal.

`switch_cost.cpp`, on one CPU:

| Operation | Cost |
|---|---|
| A switch between real processes, by a futex | 3.1 to 3.3 µs |
| `fork`, exit and `wait` with 1, 8 and 64 MiB resident in 32 regions | 0.6 to 0.7, 0.7 to 0.8 and 2.0 to 2.2 ms |
| The same, for each page that the child writes | 3 to 4 µs more |

| Switching N pages and writing to each, in µs | 4 | 32 | 256 | 4,096 |
|---|---|---|---|---|
| Copy out and in | 0.5 | 11 to 12 | 79 to 87 | 3,100 to 4,300 |
| `mmap` of each page from a memory file | 21 to 24 | 180 | 1,500 | 29,000 to 30,000 |
| One `mmap`, if the pages are contiguous | 7 | 19 to 20 | 100 | 2,800 to 3,400 |
| Finding the written pages by `mprotect` and `SIGSEGV` | 35 | 350 to 390 | 3,100 to 3,400 | 51,000 to 58,000 |

`replicas.c` has a leader and two followers with sockets and log files. Natively it takes **2.0 to 3.0 ms**, depending on the load, and has 78 context switches.
A follower ends with 16 private dirty pages. Heddle c74544fa runs the version with threads, with two switches, in:

| Executor | CPU time per schedule | Native runs |
|---|---|---|
| `replay` | 6.4 to 6.5 ms | 2.1 to 3.2 |
| `auto` | 0.23 to 0.25 ms | about 0.1 |

Those are the `task-clock` of a run of 6 s with one job, divided by its schedules, samples and replayed ancestors.

**This decides the design.** `replay` takes about the whole budget before any cost of processes. So the target needs memoization, and the design must be one that the memoizer can use.

## Options for memory

- **A. A real process each.** The first process keeps the scheduler. Each other one runs segments on request, and returns their access sets.
- **B. One address space, switched by copy.** A page is **diverged** if it was mapped at a `fork` and a process has written it since. Each process has its own version of such a page.
- **C. One address space, switched by `mmap`** from a memory file.
- **D. Another address for each process,** by an offset in translated code. Native code cannot do that, so `replay` would need the translator and would no longer check it. Not pursued.

*Estimates* of what each adds to a schedule of `replicas.c`. They assume 78 switches, 32 diverged pages in each process, and 240 segments of followers.

| | A | B | C |
|---|---|---|---|
| `replay` | 3.9 ms: two forks at 1.2 ms, and two switches per segment | 2.0 ms: 96 write faults at 11 µs, and 78 copies at 11 µs | 15 ms: the same faults, and 78 times 180 µs |
| `auto` | All of `replay` | At most 0.9 ms, if each switch copies all pages | 14 ms |
| A switch with 4,096 diverged pages | 3 µs | 3 to 4 ms, unless it is lazy | 30 ms, or 3 ms if contiguous |

A wins in `replay` from about 60 diverged pages on. Only B with `auto` is clearly within the target, at an estimated 0.6 native runs or less. C loses to B at every size, except for thousands of contiguous pages.
A memory file would also be shared with the children that `replay` forks.

| | A | B |
|---|---|---|
| Kernel model | Its objects are linked by pointers in `kKernelArenas` and in the runtime's `.bss`. All must become shared mappings at the first `fork`. | They are not switched. Each of its globals is already aligned to a page. |
| libc, heap, TLS | Copied by the kernel | Switched like other pages. A child's threads have new numbers, so their stacks and heaps have new slots, which never diverge. |
| The host's reads | `read_word`, the unwinder, the leak scan and 22 lines with `to_pointer` in the scheduler, model and detectors need remote reads. | `GuestMemory::load_memory` already precedes direct reads, and can select the process. |
| Shadow memory | Private to each process | Shared: marks are cleared after each segment, and a segment has one process. |
| Race detector | Needs the process in each address | The same |
| Shared mappings | Real, so aliased, and not memoized | An inherited one is a range that is not switched. It has one address, so it is no alias. |
| Snapshots, memoization | A rollback must end and recreate real processes, and each needs the cache, the translator and a `VersionedMemory`. | `fork` and `kill` change only memory and the undo log. |
| Sandbox | seccomp and Landlock are inherited. The watchdog's CPU and memory limits must be summed, and each child reaped. | No real child exists, so none can escape or outlive its schedule. `ru_maxrss` includes all versions. |
| gdb | An inferior per process | Only the current process's pages are in place, so a backtrace of another one needs a switch. |
| `exec` | A real one, but `address_layout.h` needs the executor as its tracer. | Restores initial pages. Another executable is the hardest part. |
| One process | No cost | No cost, if another `Machine` takes over at the first `fork`. |

## Stage 1: commands

This is the comparison before commands were built; their own entry has the final choice.

Debian 12's `sh -c 'rm -f base.log srv*.log 2> /dev/null'` takes 1.8 ms and 195 system calls. dash expands the pattern, calls `vfork`, and executes `rm`; it does so even for a single command.
Pipelines and `tar z` use `fork`. Six traced commands (`rm` twice, `mkdir -p`, `cp -R`, `ls -l | wc -l`, `tar zcf`) make 52 different calls. Apart from those of process start-up, processes and signal return,
the guest lacks only `getxattr` and `lgetxattr`. `sh`, `rm`, `cp`, `ls` and `mkdir` have 588 KiB, and need four libraries besides libc.

| Option | Verdict |
|---|---|
| A shell and `rm`, `mkdir`, `cp` and `ls` written into the guest | The smallest, memoized at no cost, and enough for NuRaft. But each option and message is a reimplementation, and any other command stays blocked. |
| Real commands in a real directory | The [sandbox](sandbox.md) permits no writes and has no mount namespace for `/tmp`. Directory order, times and inode numbers would depend on the worker. |
| Commands as processes of design B | The least code in the end, but it needs all of stage 3 first. |
| Real commands with the runtime preloaded, on an image of the files | Planned. It reuses the kernel model, the sandbox and the crash image, and is deterministic for the same reasons. |

## Where the implementation is simpler than the plan

| Plan | Built | Reason |
|---|---|---|
| `VersionedMemory` keeps its state by canonical page, and switches lazily | `ProcessMemory` switches eagerly, for both executors, by ordinary direct writes | A segment runs in one process and is compared with the memory that this process sees. So the cache and the rollback need no notion of a process. |
| A switch copies pages | It copies the written lines that differ | The executors know the lines, and most pages differ in few. |
| All private pages are switched | Only the used parts that a child has inherited | No other process knows a later allocation's address. |
| The descriptor table and the signal state are private singletons | They are common memory, indexed by the process | `kill`, `wait` and `SIGCHLD` need no switch. |
| Canonical addresses throughout the host | The fork's serial number in the high bits of a key; spare pages only for the race filter | Only the filter's tables are indexed by address. |
| Tapes and predictions use canonical addresses | Both are off in a program that has forked | The target is met without them. This is the next gain for such programs. |

## Cost

For Heddle, this is the wall time of a run with one job on one CPU, divided by its schedules. So it includes start-up and samples, and the time that other work took from that CPU.
Native times are the `task-clock` of 300 runs. A range is that of two to four runs.

| Program | Native | `auto` | Native runs | `replay` |
|---|---|---|---|---|
| `replicas.c` | 2.6 to 2.7 ms | 0.4 to 1.3 ms | 0.15 to 0.5 | 15 to 37 ms |
| `lmdb_reader_writer.c`, without the race check | 3.3 to 3.8 ms | 0.4 ms | 0.1 | 33 to 113 ms |
| The same, with it | | 0.9 ms | 0.3 | |

LMDB's tree is complete at bound 2 with 2,607 schedules, and none falls back. Its 17 data races are accesses of its lock-free readers, which use `volatile` instead of atomics.
**A schedule that falls back to `replay` misses the target,** at 6 to 30 native runs; the estimate above was too low. The usual causes are `mprotect` and other changes of mappings.

For one process, `predict_suite` ran six programs of `examples/nightly.toml` with 3b2e420a and 252fb79d, at the same time on two CPUs. The record hashes are equal.

| Geometric mean in core-ms | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Before | 1.400 | 1.306 | 1.266 |
| After | 1.358 | 1.278 | 1.397 |

That shows no difference, within a noise of about 10%. The later changes for processes were not measured in this way.

## A child that is meant to die

liburcu's `test_urcu_sync_in_read` asserts that its child ends by `SIGABRT`, without a framework.

| Rule | Verdict |
|---|---|
| Each failure of a child is a bug | A false bug there |
| Each death is the parent's to judge | Misses an assertion in any child whose status is ignored |
| A death is expected if the parent reads the status, or if the root passes | The same for a supervisor that restarts its workers |
| A setting | Each such test first gives a false bug |
| The root passes with the death, and fails if the parent sees exit code 0 instead | Chosen. It costs two or three more root schedules, once per program. |

The first version expected all deaths of children with the same call stack of `fork`. That hid a rare assertion in a child that was meant to fault later, so the key now has the signal and the failing instruction too.
A required death that the root schedule does not reach, such as one in a recovery run, is still reported.

## The steps of `kill` and `fork`

The plan ended a process within the killer's step. That gave a false "complete" for a parent that takes the victim's lock right after `kill`, which can fail in Linux.
Now the victim stops at once, but has an exit step that releases its resources. For the same reason, `WNOHANG` may return 0 after the end of a child's pipe.

The step of `fork` was first at its `clone`, where glibc holds its own locks. Those made other threads wait, and 2 of 640 random programs disagreed with the independent enumerator. It now precedes them.

Reusing the ID of a reaped child at once let `kill(id, 0)` succeed where Linux gives `ESRCH`. The IDs of the last 32 children are now exempt while enough thread numbers are free.

A kill can end a file write between pages. Splitting the write into two steps would let another write interleave, which the inode's lock excludes in Linux.
Undoing the end of a finished write would contradict the steps that have seen it. So the victim's exit step offers the first page of its *pending* write as a deviation.

## Checks

| Check | Result |
|---|---|
| `random_process_calls.c` against the real kernel | 2,000 sequences of about 190 calls agreed, after three corrections of the model. The tests run 100. |
| `random_process_memory.c` in both executors | 96 seeds agreed |
| Upstream root schedules | liburcu 9 of 9, libevent 3 of 3, marl 3 of 3, libzmq and Abseil 1 each. mimalloc's `test-fork` did not finish in 60 s. |

liburcu's `test_urcu_fork` has 1,111 forks, and its root takes about 40 s of CPU time.

With `-DKILLS_WRITER`, Heddle found **a bug in LMDB** 0.9.90, in 21 of 493 schedules. A process is killed in `mdb_env_open` after it has reset the transaction ID in the lock file.
One that has waited for its lock then reads the older snapshot, and misses a committed key. `lmdb_kill_during_open.c` reproduces that on the real kernel. It has not been reported upstream.
