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

### Against LeakSanitizer

Each program was built twice with GCC at `-O1`. Heddle ran its root schedule, and the build with `-fsanitize=leak` ran natively. The source lines of the direct leaks were compared.
Few upstream tests leak, so a third of the `delete` statements of LevelDB and of the `free` calls of LMDB were also turned off, one third at a time.
The first comparisons are of a1b3f8cf, and the rows marked † of b2bc44bb.

| Programs | Compared | Equal, without leaks | Equal, with leaks | Others | Not compared |
|---|---|---|---|---|---|
| `tests/programs`, correct and buggy | 418 | 409 | 8 | 1 | 117 |
| LevelDB | 193 | 193 | | | 21 |
| marl | 226 | 226 | | | 97 |
| Concurrency Kit | 34 | 30 | 4 | | 70 |
| LMDB | 5 | 5 | | | |
| LevelDB, first third † | 192 | 116 | 11 | 65 | 22 |
| LevelDB, the other two | 242 | 225 | 10 | 7 | |
| LMDB, three thirds (the last †) | 15 | | 12 | 3 | |

A program was not compared if it fails, if it took over 1.5 to 6 s natively, or if its root had not ended at the suite's deadline of 90 or 150 s.

| Others | Cause |
|---|---|
| 64 of LevelDB, 1 of LMDB | Heddle also names one block of a leaked cycle, which LeakSanitizer lists as an indirect leak. |
| 1 of LevelDB | Only the native run reached three allocations of a background compaction. |
| 7 of LevelDB | LeakSanitizer misses the block of an arena whose `delete[]` was turned off, so Heddle is right. |
| 2 of LMDB | Only Heddle reports a page. The likely cause is that the tests seed their data with the time: one of the two had that leak in later native runs. |
| `supplied_stack.c` | glibc's `pthread_getattr_np` allocates a CPU set, which the test never destroys. Heddle's allocates nothing. |

The seeded leaks found a defect: **the blocks that only a leaked cycle led to were reported too**, if they had lower addresses than the cycle. One database that was not deleted gave over ten bugs.
Two passes in opposite orders now keep one block of each cycle that nothing else leads to.

The comparison was repeated with the runtime of 67ad75ed, without seeded leaks. The limits were 2 s for a native run, and 6 s for a root, which also must not be blocked or fail.

| Programs | Compared | Equal, without leaks | Equal, with leaks | Others | Not compared |
|---|---|---|---|---|---|
| LevelDB | 200 | 200 | | | 21 |
| Concurrency Kit | 35 | 29 | 5 | 1 | 69 |
| LMDB | 5 | 5 | | | |

Only Heddle reports a block of 12,455 bytes in the `serial` test of `ck_rhs`. LeakSanitizer reports the same block with `use_stacks=0:use_registers=0`, so a stale pointer hides it natively.

### Pointers that only the kernel holds

LeakSanitizer scans neither the kernel nor a ring's mapping. In `kernel_pointers.c` it reports the block of a registered `epoll_event`, of a pending request and of an unconsumed completion. The program can get those pointers back, so Heddle departs from those rules.

| Option | Assessment |
|---|---|
| Ignore each block that is passed to the kernel | It was the rule for timers. It hides the leak of a request that was completed and never freed, which is the usual leak of such programs. |
| Scan the kernel model's memory | Its objects are never freed, and a ring keeps its consumed completions, so that hides the same leaks. |
| **A list of roots per thread, each released when the kernel forgets it** | Chosen. A completion's root holds until the queue's head has passed it. The scan reads the list last, and only while blocks are missing. |

### Cost

The limit is 10%. The ratios are CPU times with the check over those without it.

| Method | Programs | Ratio |
|---|---|---|
| `experiments/check-costs/measure.py` on 32 quiet cores: 161 pairs in five rounds of random order | 33 of `bench.toml`, `storage.toml`, `replication.toml` and `libraries.toml` | 1.009 ± 0.015; two equal builds gave 0.997 ± 0.014 |
| `heddle run` with and without `--no-leak-check`, both at once on one CPU, 10 pairs | `group_commit_log`, at 29 µs per schedule | 0.998 ± 0.006 (0.96 to 1.02) |
| The same | LevelDB with two writers, at 160 µs | 0.998 ± 0.004 (0.98 to 1.02) |
| The same | SQLite with two writers, at 2.6 ms | 1.001 ± 0.006 (0.98 to 1.05) |

The errors are standard errors. In the first row, single programs had medians up to 1.18, but up to 1.24 between equal builds, so it bounds only the mean.
The pattern in new blocks cost 0.998 ± 0.014 there. Sharing one CPU resolves far more than a quiet machine does, since both runs then meet the same conditions.

## Wrong guesses

- The runtime's own copy of libstdc++ allocates an emergency pool for exceptions, which no guest pointer reaches. So the
  witness never matched, and the predicted share of a C++ test fell from 94.5% to 0, at three times the cost. The runtime no
  longer links that pool.
- A thread's vector of TLS blocks is unreachable after its descriptor is reused. `GuestThread` keeps the pointer.
- Registers and stacks are not all the roots of a running thread: the operand of its pending atomic operation can be the
  only pointer to a block. The first version also missed `argv`, `setvbuf` buffers, timer values and `new Type[0]`.

## Uninitialized reads

`uninitialized_read` covers only atomic reads of blocks that were not reused. Plain reads need
a shadow bit per byte and its propagation through copies, since copying an uninitialized byte is no bug.

The same propagation would tell whether a loaded value is used. Without it, the thief of a Chase-Lev deque was a false bug: it loads an element that a resize has not copied, and discards it when its
compare-exchange fails. So a load is now pending until the thread's next operation that is no load, and a failed compare-exchange drops it. If that compare-exchange can succeed, another schedule reports the load.
A reader that validates by loading a version again still needs the rule `uninitialized:`.
