# What a step costs in instructions and in cache misses

## Problem

`libraries.toml` should cost a third of e407710 per schedule, and the night's forty cheap programs had gained least. Earlier entries
([cheaper steps](cheap-steps.md), [the short path](short-path.md)) blamed memory alone, since no function had much of a profile.

## Method

- The machine has no instruction counter, so a test process was single-stepped with `ptrace` for 400,000 to 600,000 instructions, and `addr2line` attributed them.
- A pointer chase takes 15 ns within 1 MiB, and 120 to 200 ns beyond it: the shared L3 cache gives nothing. Independent additions reach 2.5 per cycle.
- Two builds ran at the same time on one core, with the same keys (`predict_suite --sample-directory`). Before that option, two builds could draw different chains, which made `crdt_merge` seem 1.58 times as costly.

**Wrong guess:** a step is not bound by memory alone. A predicted step had 3,400 instructions and took about 0.5 µs, which is near the processor's throughput. A step that
follows a tape had about 3,950. Both were measured after the first three changes below. Calls of some thirty small functions were a large part.

## Each change by itself

CPU time per schedule relative to the build before the change, in each of three rounds.

| Change | `async_logger` | `concurrent_queue` | `mpmc_ring_1` | `seqlock_2` | `buffer_pool_1` | `log_shipping_3` |
|---|---|---|---|---|---|---|
| 1. A result caches its object and its hash; no new clock for a thread's own release; at most 256 candidates of a stale read | 0.84, 0.94, 0.95 | 0.92, 0.93, 0.92 | 1.02, 0.96, 0.98 | 1.00, 0.98, 1.00 | 0.97, 1.01, 1.03 | 1.04, 0.96, 0.85 |
| 2. An operation's access is one word in the filter's log; the unordered sum is kept | 1.00, 0.98, 0.98 | 1.01, 1.00, 1.01 | 0.96, 0.99, 0.95 | 1.00, 1.02, 1.02 | 1.05, 1.01, 0.98 | 0.93, 0.99, 0.94 |
| 3. Inlined reads and writes on a tape, lazy keys, fewer searches after failures | 0.98, 0.93, 0.95 | 0.95, 0.97, 0.97 | 1.01, 1.03, 1.00 | 1.01, 0.98, 1.00 | 0.96, 0.99, 0.95 | 1.08, 1.03, 1.10 |
| 4. The union of a batch, and prefetching of unordered sets | 0.99, 1.00, 0.98 | 0.90, 0.90, 0.89 | 0.96, 0.98, 0.93 | 0.99, 1.00, 1.00 | 0.96, 1.04, 1.04 | 1.09, 1.06, 1.22 |
| 5. The usual step as one flattened function; fewer rounds of the prediction's hash | 0.92, 0.95, 0.98 | 0.98, 0.92, 0.88 | 0.89, 0.87, 0.88 | 0.86, 0.79, 0.81 | 0.91, 0.98, 0.95 | 0.87, 1.01, 1.19 |
| 6. A filter of protected regions, cached writes for ignored reads, bursts in `list_repeated_steps`, outlines fetched four segments ahead | 1.02, 1.04, 1.01 | 1.00, 0.99, 0.97 | 0.96, 0.96, 0.97 | 0.98, 0.97, 0.97 | 0.99, 0.94, 0.99 | 0.90, 1.00, 1.04 |
| 7. Fusion while the starvation check is suspended, and after a thread's final steps | 1.04, 1.03, 1.04 | 0.73, 0.75, 0.91 | 0.99, 0.99, 0.97 | 1.02, 1.01, 1.01 | 1.03, 1.02, 1.00 | 1.01, 1.01, 0.99 |
| 8. No tapes for short schedules, and half the assumed gain of a followed event | 0.94, 0.96, 0.93 | 1.00, 1.01, 1.01 | 1.01, 0.96, 1.01 | 0.96, 0.99, 0.99 | 0.99, 0.98, 1.01 | 0.94, 0.93, 0.97 |

- The record hashes of five programs were equal in all builds. The fingerprints of `async_logger` have addresses that follow the size of the runtime, so a separate hash of its steps, switch points and findings was compared.
- `log_shipping_3` has only 1,352 measured schedules, and its rounds differ by up to 30%. Changes 3 and 4 may have cost it something.
- Change 2 has no gain above the noise on the library tests. It stays because changes 4 and 5 use its `WordAccess`.
- Change 5 took a predicted step from 3,400 to 2,750 instructions. `flatten` with `noinline` on the rare callees did what link-time optimization and higher limits had not.
- Change 6 came from profiles of upstream tests, where `has_forbidden_page` had 10% in LevelDB, and `list_repeated_steps` 19% and ignored reads 5% in Abseil. In one pair each, LevelDB's `GetIdenticalSnapshots` went to 0.94,
  and Abseil's `MutexReaderWakeupBug` to 0.83, `LockWhenGuard` to 0.92 and `CondVarWaitDeadlock/3` to 0.97.
- Change 7 fixed an oversight. An extended polling loop postpones the starvation check, which then stays due, and a due check forbade both fusion and the short path. `CondVarWaitDeadlock/3` had 6,400 such
  single steps. In one pair each it went to 0.34, and `LockWhenGuard` to 0.83.
- Change 8 took the whole trees of `deduplication` and `epoch_reclamation` in `bench.toml`, which have about 40 steps per schedule, to 0.93 to 0.98 in two pairs each.

## Against e407710

These compare whole commits, with equal keys. Core-ms per schedule in each of three runs.

| Alternating on 32 idle cores, 32 jobs | e407710 | 55c29107, without changes 7 and 8 | Ratio of the medians |
|---|---|---|---|
| `async_logger`, 16 chains | 22.8, 21.1, 21.2 | 14.0, 13.6, 13.0 | 0.64 |
| `concurrent_queue`, 16 chains | 36.2, 35.3, 36.0 | 25.2, 25.7, 24.4 | 0.70 |
| The forty cheap programs, predicted core-hours from 3 chains each | 98, 91, 91 | 64, 62, 64 | 0.70 |
| `ordered_index`, 16 chains and 16 jobs | 19.0, 19.2, 18.0 | 14.1, 13.4, 13.1 | 0.70 |

| At the same time on one core | e407710 | 667875fc | Ratios |
|---|---|---|---|
| `async_logger`, 6 chains | 20.0, 22.1, 19.7 | 10.5, 11.9, 10.2 | 0.52, 0.54, 0.52 |
| `concurrent_queue`, 4 chains | 28.5, 30.0, 29.8 | 18.8, 17.0, 15.1 | 0.66, 0.57, 0.51 |
| `deduplication` of `bench.toml`, whole tree | 0.069, 0.068, 0.053 | 0.074, 0.071, 0.056 | 1.07, 1.04, 1.06 |
| `epoch_reclamation` of `bench.toml`, whole tree | 0.077, 0.063, 0.073 | 0.075, 0.063, 0.073 | 0.97, 1.00, 1.00 |

So `libraries.toml` costs **0.55** of e407710 by the second method, where a1b3f8cf cost 0.80 in one run. The target of 0.33 is missed. Before change 8, the two small trees cost up to 1.16 times as much as at e407710.

## Abseil's spinning cases

`heddle run --max-switches 1 --jobs 1 --deadline 8s` at 667875fc from a cold cache, against the median CPU time of 7 runs of a plain build; both have `-O1`. The target is 3 native runs.

| Case | Schedules | Core-ms each | Native runs |
|---|---|---|---|
| `CondVarWaitDeadlock/3`, three runs | 327, complete | 4.4 to 5.0 | 1.1 to 1.2 |
| `MutexReaderWakeupBug`, three runs | 732 to 961 | 8.2 to 10.7 | 1.4 to 1.9 |
| `MutexReaderDecrementBug`, `LockWhen`, `MutexTimeoutBug`, `CondVarWaitSignalsAwait`, `TestReaderOnCondVar` | 185 to 1,881 | 2.3 to 16.1 | 0.5 to 0.9 |
| `LockWhenGuard` | 118 | 66.9 | **11.6** |
| The same for 45 s | 2,450 | 18.3 | **3.4** |

**Wrong guess:** the first seconds of `LockWhenGuard` are not slow because of a cold cache. They run the early switches, whose schedules have nearly all steps. Warm schedules from a quarter and three quarters of
its tree took about 70 ms too, so a whole tree is likely to cost about 10 native runs per schedule.

## Checks

`predict_suite --replay` gave the record hashes of `auto` for one short chain each, of 8 to 36 schedules, in both library tests and eleven other programs. So did 24 schedules each of `CondVarWaitDeadlock/3` and `LockWhenGuard`.
The tests detect each of the 11 new seeded defects, and the four older ones whose lines these changes moved. `test_fused_steps.py` passed with ten batches of random loops.

## What failed

| Attempt | Result |
|---|---|
| Four times the slots in the tapes' index; 128 tapes instead of 16; both | Of 12,500 hits per schedule of `async_logger`, 1,724 followed no tape before, and 1,604, 1,492 and 1,462 after. The time was 1.06 to 1.09 of that before, on separate cores. |
| Alignments that may cost the whole possible gain | 1,336 such hits instead of 1,528, and 1.05 of the time. |
| A fixed cost for storing a tape | 0.99 to 1.11 on the two small trees. |
| Clocks that share their values and override the owner's time | Not built: releases and acquires had 1.4% of the time. |
| Guards for predicted reads | Not built. Of 15 programs of the night, only `log_shipping_2` lost time to wrong guesses (24%). Schedules with a new combination of known segments took up to 42%, and those with misses 10 to 96%. |

## What stands in the way of a third

A third of e407710 is about 7 ms for the 11,500 steps of `async_logger`, and 12 ms for the 42,000 of `concurrent_queue`.

- **The rules.** Of the 2,750 instructions of a predicted step, about 2,000 are the scheduler's, the model's and the spin detector's. In a trace of one step each of some forty rules takes 10 to 100.
  A schedule of `async_logger` that follows a tape to its end took 6 to 10 ms, which is already the whole budget.
- **New combinations.** Its mean is 10 to 13 ms, since about one schedule in four runs thousands of hits without a tape, and takes 15 to 40 ms. Such a hit has several dependent misses of 170 ns.
- **Memory, with all cores busy.** A followed segment reads ten lines of its entry, and its step writes about ten more. That is the probable reason why `async_logger` gains less with 32 jobs than with one.
- **[Skipping the steps of a known rest](skipping-steps.md)** is the only design that removes the first item. Neighbouring schedules number their stores differently, and the memory model compares those numbers, so the states differ even where the rest does not.

`LockWhenGuard` has about 200,000 steps, of which a quarter were single before change 7. Its ten threads poll in turns of 129 steps, and each turn needs about 30 single steps to find, record and confirm its loop again.
By estimate, keeping a thread's plan from one turn to the next saves at most half of those, so three native runs would need fusion across thread switches.

## Each change in alternating runs

The changes were applied one after another to 47b57ed8, without the other commits of that day. In each of three rounds on 32 idle cores, each build in turn ran the same three chains per program
(`predict_suite --samples 3 --windows 3 --sample-directory`). Cells are core-ms per schedule, and a ratio divides a row's median by that of the row above. The last column is the geometric mean of the four cheap programs of the first table.

| Last change | `async_logger` | Ratio | `concurrent_queue` | Ratio | Cheap programs |
|---|---|---|---|---|---|
| None | 10.8, 9.60, 10.2 |  | 19.6, 19.5, 21.8 |  | 0.33, 0.37, 0.41 |
| 1 | 8.53, 8.91, 9.87 | 0.88 | 19.5, 19.1, 19.7 | 0.99 | 0.36, 0.40, 0.41 |
| 2 | 9.29, 9.19, 9.18 | 1.03 | 18.2, 19.3, 20.0 | 0.99 | 0.37, 0.39, 0.38 |
| 3 | 8.82, 9.04, 9.27 | 0.98 | 18.0, 18.3, 19.1 | 0.95 | 0.37, 0.41, 0.44 |
| 4 | 9.21, 7.89, 8.57 | 0.95 | 17.4, 18.9, 18.9 | 1.03 | 0.36, 0.35, 0.38 |
| 5 | 7.46, 8.07, 8.33 | 0.94 | 15.9, 15.6, 16.2 | 0.84 | 0.32, 0.35, 0.38 |
| The prefetches of 196e5ae1 | 7.99, 7.75, 7.96 | 0.99 | 15.5, 15.5, 15.5 | 0.97 | 0.34, 0.40, 0.35 |
| 6 | 7.52, 7.73, 7.93 | 0.97 | 15.4, 14.7, 15.1 | 0.98 | 0.38, 0.34, 0.40 |
| 7 | 7.87, 8.12, 7.45 | 1.02 | 11.4, 11.3, 11.6 | 0.75 | 0.33, 0.37, 0.36 |
| 8 | 7.36, 10.3, 7.58 | 0.96 | 11.4, 14.0, 11.5 | 1.00 | 0.28, 0.36, 0.31 |
| 8 again, at the end of the round | 8.14, 8.03, 7.65 | | 11.3, 11.3, 11.3 | | 0.37, 0.35, 0.33 |

Changes 5 and 7 gain on `concurrent_queue` in every round, and so does 1 on `async_logger`. No other single change exceeds the noise, which the last two rows show. Together they take the two library tests to
0.75 and 0.59. The last bytes of the record hashes were equal in all builds, except for `async_logger`, whose fingerprints follow the size of the runtime.
