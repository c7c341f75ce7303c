# Commands as a dialogue with the kernel model

**Choice.** The executor runs the real shell and the real tools under ptrace. Their calls on files go to the guest, which executes them with its ordinary handlers.
The next request is a function of the answers so far, and is cached by their hash.

## Problem

109 of NuRaft's 131 cases were blocked because their fixtures call `system` or `popen`. A command must see the schedule's files, give the same result on a worker that lacks the tool,
and cost one execution for all schedules. Other fixtures use other tools, globs, redirections and pipelines.

## Options

The first design compared the first three, and chose the third. None of those was built.

| Option | Why not |
|---|---|
| A shell and some tools written into the guest | Each option and message is a reimplementation. |
| Real commands in a real directory | The sandbox permits no writes, and the results would depend on the worker. |
| Real commands with the runtime preloaded, on an image of the files | See below. |
| **Real commands whose file calls are forwarded** | Chosen. |

| | An image and its differences | Forwarded calls |
|---|---|---|
| Pipelines, `tar z`, `&` | Refused until processes are modelled | Real `fork` and `exec` |
| Ordering, mappings, durability, undeclared files, offsets of inherited descriptors | A second implementation that applies differences | The handlers' own |
| Key of the cache | All files, so a log that threads write changes it in most schedules | What the command has read |
| A miss | Ends the schedule, which then starts again | A round trip on a socket |
| Memoizer, tapes, predictions | A new kind of write by the host | None: a helper within a segment, like `memmove` |
| Blocking and sleeping | Impossible | A `ppoll` of the guest, in virtual time |
| Needs | | ptrace, which fixed addresses need anyway |

The helper may have to resend the whole transcript, when the executor has neither the request nor a live process at that point. It then marks more bytes as inputs, which only makes that cache entry less reusable.

## What makes a command deterministic

One process runs at a time, for up to 1,000 calls. Each executable is started by the shipped loader, with the address layout of a test process. `mremap` fails, since the kernel would choose the address.
Process IDs and random bytes follow from the thread and its count of commands, so `$$` and `mktemp` differ between commands and not between schedules.
The clock is that of the files, in ticks of 4 ms, plus a microsecond for each reading. The root and all confirmations run each command again, so a result that varies is a divergence.

## Measurements

`experiments/processes/command_cost.c` has three threads, and runs `rm -f base.log srv*.log 2> /dev/null`. These are CPU times on a loaded machine, with one job.
`auto` has bound 2 and three runs, and `replay` bound 1 and one run. The native time is the mean of 30 runs.

| The command runs | Native run | Schedules at bound 2 | `auto`, whole run | `auto`, per schedule | `replay`, per schedule |
|---|---|---|---|---|---|
| Never | 2.0 ms | 8,300 | 0.14 to 0.24 s | 17 to 29 µs | 2.1 ms |
| Once, before the threads | 4.1 ms | 8,300 | 0.16 to 0.38 s | 19 to 45 µs | 4.7 ms |
| In each thread | 8.9 ms | 10,372 | 0.41 to 0.69 s | 40 to 66 µs | 7.2 ms |

A program that imports `system` or `popen` gets about 16 MB of tools and libraries. `heddle replay` of its root took 300 ms of CPU time instead of 150 ms, whether or not it ran a command.
That is why an import of `exec` alone ships nothing: GoogleTest and libuv have one.

A traced process is slow: about 100 calls for its start, each with two stops. A script of about 90 processes took 1.4 s on the loaded machine. A filter with `SECCOMP_RET_TRACE` would halve the stops; it was not tried.
It would help a shell loop that polls with `sleep 0.01`, whose schedules with a long stall take seconds.

## Wrong guesses

- `popen` first ran its command at once, until it blocked. That needs no thread, but `pclose` without a read then never gave `SIGPIPE`, which 59 of 100 native runs do. The command now always has a thread.
- Restoring the registers after a call undid `arch_prctl`, since ptrace's registers include the `%fs` base.
- Ordinary tools need unexpected calls: `xargs` polls all descriptors, and `diff` and `grep` find their stack with `mincore`.
- With one time for the clock and the files, `ls -l` took a new file for one from the future.

## Not modelled

- No other thread runs between two calls of a command, unless it blocks. A race between the two halves of `cp a b; cp c d` is missed.
- `exec` or `posix_spawn` of an ordinary tool is refused. The dialogue could serve it, but a signal to that process would have to reach the real one.
- A shell cannot start an executable that has the runtime.
- A command inherits no ignored signal, and the program gets no `SIGCHLD` for it.
