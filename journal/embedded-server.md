# One machine: a forked server per data directory

## Problem

Without a cluster, `heddle run` must use the production coordinator, worker and storage code and return in under 0.3 s for 32
schedules. `--detach`, `status`, `cancel` and a second `run` must work from other processes meanwhile. RocksDB admits one
process per directory, so some process has to serve the others.

## Options

| Option | Verdict |
|---|---|
| The first command hosts the nodes | Not built. It could not exit before a second command's run ends, and `--detach` would need another path |
| A daemon with an idle timeout | Not built. It outlives the command, holds a directory that the user may delete, and hides its CPU time from `time` |
| A child process that exits with its last client | Chosen. One path for all commands, and the starting command reaps it |

The child is forked and not executed, because loading the 79 shared libraries costs 44 ms (`heddle --version`, 2 shared cores).
A second Unix socket carries only liveness: its end-of-file tells the server that a client died, which gRPC's unary calls cannot.

A run that is active when a server starts has lost its previous server. Continuing it would turn `heddle report` into a
command that occupies every core, so the server stops and seals it first, and `resume` is explicit.

## Start-up time

Wall time of `heddle run -- ./counter 2 2` (32 schedules) in a new data directory; an existing one saves about 20 ms.
Medians of three alternating series of 21 runs, on an idle 32-core AMD EPYC virtual machine, restricted with `taskset`:

| Commit | 2 cores | 32 cores |
|---|---|---|
| 8b113a8, the first working version | 187 to 205 ms | 279 to 297 ms (slowest run 322 ms) |
| cb3d3ed | 138 to 149 ms | 169 to 185 ms (slowest run 228 ms) |

Between the two, the client began to release the server before its own gRPC shutdown (in a trace these took 11 and 19 ms, one after
the other), and the event loop to notify outside its lock. The worker, coordinator and runtime changed too, and the
changes were not timed separately.

We expected the shared libraries to dominate. They do not: the dynamic loader had 8% of the samples of a profile, and the kernel
52%. Linking gRPC, Abseil, Protobuf and RocksDB statically left 30 libraries and cut the CPU time of `--version` from 47 to 28 ms, but that of a
run only from 314 to 286 ms (loaded machine), for a binary of 28 MB instead of 8.5 MB that Debian's security updates
would not reach. We kept dynamic linking.

## What the tests found

Eight simultaneous runs on one directory sometimes stalled for 10 s. We suspected the new session handling. The cause was in the
storage node: two runs that added the same block in one group commit made it read the block before it was written and
declare its store damaged. On a cluster, that verdict discarded the store, and all replicas could have reached it together. The
commit was fixed, and a damaged store is now salvaged instead of discarded.

## A paused server

The client's 10 s timeout also served to detect a dead server, so a pause of 12 s cancelled the run. A long timeout alone would
have retried real errors, such as a full disk, for just as long. A dead local server refuses at once, so `LocalTransport`
repeats only the requests that fail slowly, and Unix sockets have no keepalive. With SIGSTOP for 25 s to the server, the command
or both, the run completes. After SIGKILL to the server, the command exits with 4 in 19 s.
