# Programs of several processes

This is a design with measurements of its costs. None of it is built: `fork`, `exec` and `system` are still refused.

**Choice.** All processes of a schedule share one address space, and the machine switches the pages in which they differ.
A command of `system` or `popen` runs in a separate test process on an image of the files, and its result is cached by a hash.

## Problem

Threads of all processes must share one schedule and one kernel model. A schedule may cost at most 3 native runs, and programs of one process no more than today.

The study of upstream suites had 87 blocked cases: 74 of NuRaft, 7 of liburcu and 6 of LevelDB. The latest census has more cases, and these causes:

| Project | Cases | What they run | Stage |
|---|---|---|---|
| NuRaft | 109 | `popen("rm -f base.log srv*.log 2> /dev/null", "r")` and `pclose`, or `system("rm -rf PREFIX*")`. Its sources also have `cp -R` and `tar zcvf`. | 1 |
| liburcu | 9 | `fork`, `wait` or `waitpid`, `setrlimit` in the child, and a watchdog with `WNOHANG` and `kill`. Two cases fork again in the child. | 2 |
| LevelDB | 6 | `fork`, then `execv` of the test's own executable, to check `O_CLOEXEC` | 3 |

So 80 of the 87 need stages 1 and 2, and nearly every one of NuRaft's cases.

**Commands alone will not reach that.** `experiments/processes/remove_command.c` replaces `system` and `popen` by `glob` and `unlink`. Linked into NuRaft's tests, it gives these root schedules:

| Result | Cases of 109 |
|---|---|
| Passes | 71 |
| Has findings, which were not examined: data races in 16, a destroyed mutex and a use after free in 1 | 17 |
| Blocked: no control schedule shows whether a failure is a bug or a timing assumption | 17 |
| Runs `addr2line` through `popen` for a backtrace, at which the replacement aborts | 3 |
| Blocked by a handler for `SIGSEGV` | 1 |

That is a verdict for 81%, or an estimated 73 of the 87 with all three stages. The timing classification must improve too, and that can start now.

## Measurements

The programs are in `experiments/processes`. These are CPU times on a loaded virtual machine with Linux 7.3; a range is that of two runs.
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

## Design B

**Classes of pages.** *Kernel* pages are never switched: `kKernelArenas`, `kInputFileMemory`, `kSavedFileBytes`, each `GuestThread`, and a new linker section for `file_system`, `bound_sockets`,
`pending_changes`, `power_loss_states` and the saved output. *Shared* pages are those of `MAP_SHARED` mappings. All others are *private*. That includes `guest_process`, the descriptor table, `process_files`,
`process_signals`, `signal_timers` and `resource_limits`, so they stay singletons, and the 57 lines that name `guest_process` do not change.

**A process touches only its own private pages.** `kill` and `SIGCHLD` set bits in a `KernelProcess`, which is kernel memory, and interrupt a thread. A killed process closes its descriptors itself,
in a last segment within the killer's step. Asynchronous I/O, `io_ring` and the coherence of file mappings write to user memory on another's behalf; refuse those across processes at first.

**Addresses in the host.** Guest addresses have 47 bits. The scheduler and the detectors see a private address of a child at a canonical address of its own, as they do for aliases.
So the same mutex in two processes is two objects, and only shared pages can race. `kSpareCanonicalAddresses` has 8 TiB, and tables such as `PageTable` are indexed by address,
so allocate canonical ranges for the used parts of the inherited slots, in the order of the forks. A tag in the high bits would not fit those tables.
At `fork`, copy the freed bytes, the heap index and the state of synchronization objects to the child's range. Its access histories start empty, and its atomics have only their last store.

**The forking thread.** The child's thread has a new number, but runs on the stack and TLS of its parent. 58 lines in 35 files derive those from the number.
Add the number of the **thread area** to `Context`, which is in the cache's key. `tls_source_thread` is the precedent, but it cannot name main.

**`replay`.** At `fork`, private pages become read-only, and the first write to each saves its bytes. A switch copies the diverged pages. Beyond about 64 pages, it protects those that the process has not used recently,
and copies them on a fault: one fault costs as much as 30 copies. `heddle_copy_or_fail` and forwarded system calls must resolve such faults first. The kernel's limit on mappings bounds the protected runs.

**`auto`.** No fault is needed, since `PageTracker::prepare_page` precedes a segment's first read and write of each page. `VersionedMemory` keeps its state by canonical page, and records whose version is at each real address.
Another process's version is `State::kDeferred`, which `load_page` already resolves. So a switch costs nothing, and a miss copies only the pages that it touches. Lines that a hit writes directly need their page, or a write to its saved buffer.
Entries store canonical addresses, so tapes, predictions and the race filter need no notion of a process. The parent keeps today's addresses. `fork` becomes a mutation that reads and writes the inherited regions.

**LMDB** maps its files after `fork`, in each process. Mappings come from per-thread slots, so they would be aliases, and never memoized. Give a mapping the address of another process's mapping of the same
file range. Protections must then be per process.

## Stage 1: commands

Debian 12's `sh -c 'rm -f base.log srv*.log 2> /dev/null'` takes 1.8 ms and 195 system calls. dash expands the pattern, calls `vfork`, and executes `rm`; it does so even for a single command.
Pipelines and `tar z` use `fork`. Six traced commands (`rm` twice, `mkdir -p`, `cp -R`, `ls -l | wc -l`, `tar zcf`) make 52 different calls. Apart from those of process start-up, processes and signal return,
the guest lacks only `getxattr` and `lgetxattr`. `sh`, `rm`, `cp`, `ls` and `mkdir` have 588 KiB, and need four libraries besides libc.

| Option | Verdict |
|---|---|
| A shell and `rm`, `mkdir`, `cp` and `ls` written into the guest | The smallest, memoized at no cost, and enough for NuRaft. But each option and message is a reimplementation, and any other command stays blocked. |
| Real commands in a real directory | The [sandbox](sandbox.md) permits no writes and has no mount namespace for `/tmp`. Directory order, times and inode numbers would depend on the worker. |
| Commands as processes of design B | The least code in the end, but it needs all of stage 3 first. |
| Real commands with the runtime preloaded, on an image of the files | Chosen. It reuses the kernel model, the sandbox and the crash image, and is deterministic for the same reasons. |

1. The guest replaces `system`, `popen` and `pclose`, which also gives a refusal its source line. A command is one step: at `popen` for mode `r`, and at `pclose` for mode `w`.
2. It writes a **command request**: arguments, environment, working directory, umask, inherited descriptors of files, input, and the image of the files. It passes the 128-bit hash to the host.
3. If the host has the result, it writes that to guest memory through `Machine`, so snapshots and tapes cover it. Otherwise the schedule ends with the request, as it does with a `CrashState`.
4. The executor's `CommandRunner` runs the request in a `TestProcess`, caches the result by the hash, and repeats the schedule with it. A chain of k new commands costs k repetitions. Sampled replays run the command again, and a difference is a divergence.
5. The guest applies the result, which is the status, the output and the changes, through the functions of the modelled calls. So mappings, durability and happens-before see ordinary changes.

In a command's process, `vfork` saves the registers and the descriptor table, and the child's `execve` is a nested request, after which the parent resumes. `fork`, and so pipelines and `&`, are refused by name until stage 3.

The crash image needs two additions. It recreates each changed file, whereas open descriptors must keep their inode, so a result must name the request's inodes by `image_number`, which must then be reset.
And it drops the times of files, which `ls -l` shows. A command after the threads have written files has a new key in most schedules; a key of only what it has read would reduce that.

**Not verified:** that unmodified `dash` and coreutils run on the kernel model. `heddle run` rejects an executable without instrumented code, so this is the first thing to test once the loader accepts commands.

## Build plan

Sizes are estimates of changed lines, with tests. Paths are under `src`; `guest`, `host` and `abi` are in `src/runtime`.

| Stage | Changes | Check |
|---|---|---|
| 1a (600) | `Manifest::commands` in `execution/program/manifest.h`, found by `program.cpp` and `shared_libraries.cpp`: `sh`, a default list if a binary imports `system` or `popen`, and a suite key for others. `ProgramImage` and `initial_files.cpp` install them. `TestProcess::Start::kCommand`. | `rm`, `mkdir`, `cp` and `ls` agree with the real kernel. |
| 1b (1,200) | New `guest/libc/commands.cpp`, `runtime_api/commands.h` and `execution/executor/command_runner.cpp`. `Service::kRunCommand`; results in `BatchRequest`. Move `ImageWriter` and `ImageReader` out of `faults/crash_image.cpp`. Validate results in `response_validation.cpp` and in the guest: today's reader trusts its input. `vfork` and `execve` in commands. | `fixture_runs_shell_command.c`, NuRaft |
| 2a (800) | No change of behaviour: the kernel's linker section, the thread area in `Context` and `get_stack_range`, and a `KernelProcess` in place of `kVirtualProcessId`. `FileLock::owner`, which is null for a record lock, names the process. | Equal records and costs |
| 2b (3,000) | New `guest/kernel/processes.cpp`, `host/model/process.cpp` and `host/machine/native/process_pages.cpp`. `OperationKind` gets fork, wait and kill, and `kProcessExit` ends one process. Canonical ranges in `PageAliases`. `FreedMemory`, `HeapIndex`, `HeapReuse` and the leak check per process. Mappings, `PageProtections` and their removal per process. `auto` falls back to `replay`. | The three other cases of group `processes`, liburcu, death tests, the enumerator |
| 2c (2,000) | Canonical pages in `VersionedMemory`, `segment_recorder.cpp` and `page_update.cpp`; `fork` in `tape_event.h` and in certificates; canonical ranges in the undo log; one address for equal shared mappings. | Both executors agree; 3 native runs; LMDB |
| 3a (800) | `exec` and `posix_spawn` of the own executable: restore the writable segments as they were before the constructors, and build a new stack. Save them only if a binary imports such a function. | LevelDB |
| 3b (2,000) | Another executable: `address_layout.cpp` loads it at an address of its own, with the same runtime and libc, so that translated code stays valid. Relocated constants of the shared libraries then differ by process, which `list_constant_ranges` must reflect. This part is the least certain. | The replica example |
| 4 (700) | A process in `Step`, `trace_text.cpp`, `trace_json.cpp` and the dashboard. `DebugMachine` and `gdb_stops.py` switch pages when the user selects a thread. | |

## Open questions

- A child's crash is meant to be a bug, unless the test sent the signal or a framework's death test expects it. With debug checks, liburcu's `test_urcu_sync_in_read.c` asserts that its child ends by `SIGABRT`, without a framework.
  That would be a false bug, so it needs a rule or a setting.
- All processes share the limit of 255 threads, and a child's area cannot be reused while a descendant runs on it.
- A stray pointer into another process's slots would not fault. The detector must report instrumented accesses there.
- The diverged pages of a real server are not measured. With thousands of them in use between switches, `replay` under B is far slower than under A; `auto` pays only on misses.
