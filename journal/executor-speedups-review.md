# Review of the translator, reductions, tapes, pools and checkpoints

## Problem

Each of these techniques must leave every record as `--executor replay` writes it. Their tests come from their authors, and share the authors'
assumptions. A comparison of the executors also cannot check the allocator, which both use. This review read the arguments and most of the code,
and ran independent programs.

## Executors

Each program ran under both executors with one job and `HEDDLE_IGNORE_MEMOIZATION_COST=1`. The output of `heddle schedules --format json` was compared
by prefix, and a divergence or a fallback for a differing root counted as a difference. Programs without a planted bug return a hash of their state,
modulo 250 or 13. The builds are between 6b1da33 and 4759dfc, with GCC and Clang. A configuration is one binary with one set of arguments and options.

| Programs | Optimization | Configurations | Schedules |
|---|---|---|---|
| 24 loop kernels: checksums with tables and parameters, overlapping copies, early exits, `longjmp`, TLS, `alloca`, computed `goto`, rounding modes, `rdtscp` | `-O0` to `-O3 -march=native`, `-Os` | 192 | 4,359 |
| 30 cases in hot loops: races on and beside a range's first and last byte, use after free, return and scope, overflows by one byte, faults, hangs | `-O0`, `-O2`, `-O3 -march=native` | 120 | 2,580 |
| 15 C++ workloads: containers, regular expressions, exceptions across steps, `swapcontext`, coroutines, streams | `-O0`, `-O2` | 45 | 2,805 |
| 13 cases: races, frees, invalid pointers and cycles in a search tree, accepted races, `rdtsc` with live flags, carry chains | `-O0` to `-O2` | 52 | 856 |
| 16 generated programs of 100 nearly equal reduction loops over the same bytes | `-O1` to `-O3`, `-Os` | 16 | 320 |
| Heap addresses after computations near the length at which a segment becomes divisible | `-O2` | 47 | 1,036 |
| `max_step_accesses` inside and just after reductions and strided loops | `-O2` | 80 | 240 |
| Seeded sequences of locks, atomics, files, `memcpy`, `realloc` and frees in two or three threads, with races, overflows and stale pointers | `-O2` | 32 | 21,865 |
| 17 cases of one binary with three argument lengths: shared mappings, `madvise`, pipes, timers and output before the first thread | `-O1` | 51 | 972 |

**No record differed**, in 635 configurations. Seven of the seeded ones reached the deadline under `replay`; their common prefixes agreed, and the
last column omits them. Fourteen ran again with `HEDDLE_JOB_MEMORY_MIB=200`. The last row also ran with the cost model on, and 25 of its cases
ran alone, with the records that they had in the suite.

Four faults were injected into the runtime, one at a time, to check that the programs reach the techniques. Each gave a difference.

| Injected fault | Seen by |
|---|---|
| A reduction's key omits its parameters | The one generated program that ran |
| A read stream before a write stream has no inputs after its first iteration | 1 of 8 kernels |
| A followed segment's inputs among the differences always match | The one seeded program that ran |
| A composite omits its images | The same |

## Allocator

The kinds of findings were compared with those of e407710 in 312 configurations, before and after the fix below. They cover overflows, underflows, stale pointers, double and
invalid frees, aligned blocks and full pools, with blocks of 24 to 300,000 bytes. Two more programs have an ABA bug.

1. **A bulk site lost an ABA bug.** A thread allocated 17 blocks in one segment, later freed one block of another thread, and allocated one. The site
   took from its pool, and no deviation offered the thread's own list. e407710 failed in 13 of 90 schedules, and the new allocator in none of 71.
   In C++, all `new` expressions of one size class at one stack depth are one site, so unrelated objects had this effect too. 86a56f3 fixed it: both programs
   have the counts of e407710 again. `test_aba_after_many_allocations_of_the_same_size` has the C++ case.
   The bug is still missed if the thread frees more than 16 blocks of the size in a row. That is a known issue, and the test's expected failure.
2. **Temporaries are reused by lowest address.** If one segment allocates `a` and then `b`, frees them in that order and allocates again, it now gets `a`, and got `b` before.
   So a later use of `a` is missed, which e407710 reported. That is the known issue of a block reused within one step, for the other block. It
   accounts for the only 4 differences among the 312. 3e1fcdc put the order into the manual.

## Not covered

- Several jobs, shared segments, running ahead, monitored code, and cases that a test framework lists.
- Runs at benchmark size. No count shows that the small budget caused an eviction.
- No injected fault confirms that the programs reach if-conversion, dead registers or checkpoints.
- The skipping of pages with equal writers (ff88659) and the allocator's fix met only six seeded programs under both executors, besides the allocator's cases.
- The emitters of the translator, the fragment builder and the budget planner were run but not read.
- A handler for `SIGSEGV` and `/proc/self/cmdline` block a program, so those cases compared nothing.

## Second review: fused steps, predictions, leaks and searches

The method is the same, with GCC and builds from a8565d8b on. The schedules are those that both executors ran; ten configurations ran none, and
35 others were incomplete under at least one executor, whose deadline was 2 to 5 s.

| Programs | Configurations | Schedules | Differing |
|---|---|---|---|
| Tight loops with one event in a late iteration: `munmap`, frees, system calls, rounding modes, plain writes to locks | 136 | 2,022 | 0 |
| Generated polling and writing loops beside sleeps and timeouts, with four values of `max_steps` | 150 | 6,921 | 0 |
| Tight loops whose partner runs afterwards: release fences, returned frames, plain writes to the atomic | 33 | 6,186 | 6 |
| Seeded mixes of 24 operations: weak orders, timeouts, stack pointers, mappings, descriptors; 38 with a budget of 8 MiB | 108 | 21,883 | 0 |
| 15 ways to lose a root in some schedules | 30 | 2,323 | 4 |
| Seeded allocations with leaks and uninitialized reads that depend on the schedule; 30 with a budget of 8 MiB | 90 | 19,722 | 0 |
| 16 kinds of writes between searches, 12 chained hashes, rebuilt containers; the exit code includes dead stack bytes | 62 | 1,294 | 0 |
| Maps and lists that are rebuilt and searched in a divided segment | 12 | 2,376 | 0 |

In samples under `profile_executor`, 27 of 30 generated loops had fused steps, 19 of 20 mixes had predictions, and so had 11 of 20 leaking programs.
All 6 sampled programs of the last row had parts. Earlier versions of them had none, since division starts only after 16 misses, and are not counted.
Both defects came from reading the arguments, and the seeded programs found none. Each fix has a test that fails without it, and its row then had no difference.

1. **A witness in an unmapped page hid a leak.** The memoizer only notes `munmap`, so the pointer in such a page still matched the witness of another schedule.
   `auto` passed 19 of 57 schedules in which `replay` found a leak, and reported no divergence. A check of the page in `matches_memory` would not suffice, since a tape
   answers the query without it. The query's key now includes a hash of the unreadable pages, from a query without inputs.
2. **Fused steps hid a plain write to their atomic object.** The memory model ends a store history when an operation finds another value than the newest store's. If a later
   fused step restored the value, the history survived into the other threads' loads. It took `race_check = false`, and the replay of the root
   noticed it. A fused operation must now find the value that the previous one has left.

Not covered: Clang, several jobs, shared segments, faults, and atomic batches. No counter shows that a program reached the search tables or the lanes of a hash,
or that the small budget caused an eviction. The cost of the two fixes was not measured.
