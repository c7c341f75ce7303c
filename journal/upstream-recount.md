# What a recount of real projects found

The mechanisms of [upstream-rules.md](upstream-rules.md) had been checked on samples only. The roots of all 2,104 cases of the ten projects, and of 901 of four new ones, showed these causes.
docs/users/upstream-tests.md has the resulting table.

| Cause | Cases | Decision |
|---|---|---|
| Stress tests beyond the long limit | Up to 74 | [Batches](atomic-batches.md) |
| `getifaddrs` uses netlink | 54 of libzmq's 99 | It is replaced, and lists `lo`. A model of netlink would serve nothing else. |
| `fstcw` is two instructions under one hook | 11 of oneTBB's 12 binaries | The decoder joins them. |
| `dlopen` of optional libraries | The same 11 | Absent, like a path under `/sys`: named in the report, and a failing root is blocked. An input file is still refused. |
| `cmake -E env` | 11 of mimalloc's 15 | It becomes `env`. |
| Host names that DNS cannot know | 6 | They fail. Any other name still blocks, since a real machine might resolve it. |
| `/etc/services`, the CPU directories, `/dev/vsock` | 7 | Supplied, or absent. |

## False bugs

**Abseil's `Mutex.MuTime` and `MutexReaderWakeupBug`.** The first guess was that time slices take its bounded spins for polling. The trace showed otherwise: each of ten threads calibrates its spin with about 14 readings.
Readings double after 8 steps that only read the clock, and that count was common to all threads, so the calibrations took a second. It is now per thread.

**nng's `pubdrop`** divides by the milliseconds of a million iterations, which were 0. Charging every access some time would make each reading depend on the exact work before it, and lose reuse.
So only a reading that follows 500,000 accesses since another in the same step takes 1 ms. Work with visible operations in it, or less of it, still takes no time.

Both kinds came from code that measures the machine. More of that kind is likely.

## Cost of one switch

The 83 cases of the second run were estimated at 10,000 CPU seconds, and took 6,900.
Under a deadline of 15 minutes, the first run left cases with estimates of 1 to 14 s uncovered. That order was not investigated.

## Exit code 125 in nng's HTTP cases

The memoizer ended in three schedules of each of several cases. All three call a function pointer that a dead stack frame has supplied, and it points into `.rodata`. The translator took every read-only segment for code, so it ran those bytes,
and the native rerun then ended differently. With bytes that form a valid function, `auto` said "complete, no bugs" where `replay` found the crash (`call_of_constant_data.c`). Only executable segments are translated now.

## A second count

The runs used the earlier binaries and four loaded cores.

| What | Commit | Result |
|---|---|---|
| The 2,604 roots of 13 projects that start no process and had taken under 10 s, now with the leak check | 78809d8 | As before, apart from leaks in seven cases of Concurrency Kit and one of oneTBB. The longer roots were not repeated |
| One switch of a random sixth of the 1,128 concurrent cases, with a deadline of 10 minutes | b4e472b | 183 of 188 covered (97%), in 0.27 core-hours; 1.6 for all by extrapolation |
| SCTBench and ConVul | 78809d8; `streamcluster` at b4e472b | 55 of 59. With the leak check, `--fail-fast` stops seven of them at a leak first. `safestack` passed 757,391 samples of depth 8, and its bound 5 is estimated at 163 core-hours |
| `heddle run --ctest BUILD --deadline 150s` | c44d307 | LevelDB: 170 of 221 complete, 2 bugs. nng: 6 of 833, 2 races; 806 cases size a pool by the CPU count |

Both summaries advised `--max-switches 1` and a longer deadline "to complete" programs whose one switch takes 177 days and 33 years. The advice now counts the programs for which that is cheap, and follows the one on `--cpu-count`.

## Four more projects

These roots ran in the first count, without the leak check, which adds one finding in oneTBB. A case with no result had not ended within its run's deadline. In marl, the blocked cases have over 255 threads at once.

| Project | Commit | Cases | Pass: concurrent | Pass: one thread | Finding | Blocked | No result |
|---|---|---|---|---|---|---|---|
| libevent | d7e23b67 | 377 | 370 | 0 | 1 | 5 | 1 |
| libzmq | 46493370 | 99 | 91 | 4 | 2 | 2 | 0 |
| marl | b8406ab | 323 | 241 | 76 | 0 | 6 | 0 |
| oneTBB: 12 conformance tests | 5a6bcec81 | 102 | 46 | 47 | 7 | 0 | 2 |
| **These four** |  | 901 | 748 | 127 | 10 | 13 | 3 |

| Project | Cases | Finding, model-labelled |
|---|---|---|
| libevent | 1 | `mm_functions` replaces the allocator, and needs the process that `--no-fork` denies it |
| libzmq | 2 | Races on `object_t::_tid` and on a descriptor that the I/O thread closes; not analysed further |
| oneTBB | 7 | Races on the task pool in `arena_slot.cpp`. The likely cause of six is a thief's relaxed store to `head`, which ends a release sequence; this is not confirmed. |

## A third count

All 2,105 roots of the ten projects ran at d8c1cc2e, for the first time in one pass, and with the leak check in the long ones too. The manual has the table. These were new:

| Case | Result |
|---|---|
| nng's "reconnect stress respondent" was blocked with "the runtime failed", after several attempts | Its switch points exceeded the 512 MiB of a message. Such a schedule is now blocked at once, and the cause names `max_switch_step`. A smaller encoding was not built, since the executor would still hold gigabytes. |
| The same case, with a few later commits, locks a destroyed mutex in its root | By the source, a real bug: `nni_aio_expire_loop` releases its lock before it calls `surv0_ctx_cancel`, and the socket can be closed in between. Its replay had ended after 1,572,864 steps without a remark; it now counts the rest. |
| mimalloc's `test-fork` is blocked with "the runtime failed" | The runtime exceeds `vm.max_map_count`, and its message is lost. Not fixed. |
| Eight long cases of Concurrency Kit and one of SQLite leak | By their sources, the blocks are never freed. |
| NuRaft's "init options" fails in its root, and passed 70 native runs | Its log shows "previous config has not committed yet": the test calls `add_srv` without waiting for the commit thread. |
