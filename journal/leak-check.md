# The leak check

## Problem

LeakSanitizer scans all reachable memory at exit. That takes far longer than a memoized schedule, and a predicted schedule
has no guest memory to scan.

## Options

| Option | Assessment |
|---|---|
| Scan at the end of each schedule | Rejected for the reason above. It remains the fallback, and runs in each schedule that has a suppressed leak. |
| Report each block that is live at exit | Rejected. libc and most programs keep reachable blocks. |
| Count the live blocks, and validate a witness | Chosen. A scan stores the pointers that reach each live block. A later schedule with the same blocks and pointers has no leak. |

## Measurements

The 14 scenarios of `leak_scenarios.c` give the same direct leaks as `gcc -fsanitize=leak`. For a cycle, LeakSanitizer
reports only indirect leaks, and Heddle reports one leak. About 60 existing tests had leaks, and the root
schedules of the example suites had none.

Neither tool finds a leak in the upstream tests that were compared: LMDB's 5, the 81 of marl's 323 that were complete
at a deadline of 50 s, and LevelDB's `c_test`, `CacheTest`, `RecoveryTest`, `LogTest` and `TestOpenOnRead`.

`profile_executor`, one process for 10 s on a loaded VM, with the check alternately off and on. Each value is one run, in
core-ms per schedule:

| Program | Load | Off | On |
|---|---|---|---|
| `failover_1` | The other two rows at once | 0.99, 0.98 | 1.08, 1.06 |
| `log_append_1` | The same | 1.93, 1.95 | 2.48, 2.01 |
| `mpmc_ring_1` | The same | 2.29, 1.98 | 2.88, 2.01 |
| `failover_1` | A later series | 0.80, 0.81, 0.99 | 0.77, 0.72, 0.81 |
| `seqlock_1` | The same | 0.97, 0.95, 0.91 | 0.96, 0.96, 0.87 |

The first series began with the check on. The noise exceeds the difference, so a limit of 10% is
likely but not shown. `perf` gives the functions of `LeakCheck` under 0.01% of `failover_1`'s samples, without the inlined counting.

## Wrong guesses

- The runtime's own copy of libstdc++ allocates an emergency pool for exceptions, which no guest pointer reaches. So the
  witness never matched, and the predicted share of a C++ test fell from 94.5% to 0, at three times the cost. The runtime no
  longer links that pool.
- A thread's vector of TLS blocks is unreachable after its descriptor is reused. `GuestThread` keeps the pointer.
- Registers and stacks are not all the roots of a running thread: the operand of its pending atomic operation can be the
  only pointer to a block. The first version also missed `argv`, `setvbuf` buffers, timer values and `new Type[0]`.

## What is left

`uninitialized_read` covers only atomic reads of blocks that were not reused. Plain reads need
a shadow bit per byte and its propagation through copies, since copying an uninitialized byte is no bug.
