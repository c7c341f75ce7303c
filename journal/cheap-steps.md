# Cheaper steps

## Problem

A predicted schedule costs only its scheduler steps, which took 330 to 680 ns each. The targets were 150 ns per step,
a cheap race reporter, and a `replay` that costs no more than ThreadSanitizer. The first was not reached.

## Method

The machine has no instruction counter, and the CPU time of one binary varied by a factor of 1.6 with the load. So one
process per build ran the same few children of the root in alternating rounds, and each figure is the median ratio of the
rounds' CPU times. Differences below about 0.05 are noise. All builds gave the same step counts, switch points and
findings. After the first round every schedule is predicted, so these figures say nothing about misses.

## The step

CPU time of predicted schedules relative to a94512c. Each row includes the rows above it.

| Change | seqlock_1 | failover_1 | leveldb | hinted_handoff |
|---|---|---|---|---|
| 32-byte copies, peeled loops and no `rep stos` in the host | 0.89 | 0.95 | 0.87 | 0.88 |
| Inlined lookups of objects and sites (`StableMap`) | 0.94 | 0.92 | 0.92 | 0.78 |
| No partial store before a vector load: alternatives, clocks, `AtomicResult` | 0.87 | 0.93 | 0.87 | 0.75 |
| Cached ended ranges per pair of traces; tighter bounds in `intersects_variables` | 0.85 | 0.85 | 0.79 | 0.79 |
| ns per step in the best round, before and after | 332, 268 | 552, 488 | 481, 366 | 677, 582 |

The last row divides the process's whole time, with the rollback and the result's encoding, by its steps.

- Half of `prepare_step` was three failed store forwardings: GCC 12 copies a `ThreadSet` as two halves and loads it whole.
  The compiler options are the one change with a clear gain on all four programs.
- `StableMap` has no consistent gain here. It stays because it replaces five hand-written tables.
- The remaining profile is flat: no function had more than 9% after the first change. On leveldb about a fifth is
  loads of stored answers, outlines and summaries that appear to miss the cache. Reaching 150 ns probably needs reuse
  of the scheduler's work for whole bursts.

## The race reporter

CPU time of one lmdb schedule with 66 findings under `replay`, relative to a94512c, from only two or three rounds.

| Change | Ratio |
|---|---|
| Word histories in the undo arena, copied once per checkpoint instead of once per access | 0.97 |
| A watched access saves 16 vector registers instead of running `xsave` | 0.68 |
| Recent traces in a hash table, and the changes to the step | 0.50 |

The first change mainly serves `auto`, where two predicted lmdb schedules with 13 findings went to 0.70. The guess that
the reporter takes most of lmdb's 320 ms under `auto` was wrong for a short run: it had about 20%, as did the kernel's
clearing of new pages.

## `replay` and ThreadSanitizer

CPU milliseconds per schedule after all changes, in alternating runs under load. ThreadSanitizer's include its start-up.

| Test | `replay` | ThreadSanitizer |
|---|---|---|
| async_logger | 52 | 75 to 85 |
| concurrent_queue | 43 to 66 | 110 to 120, without reports |
| leveldb | 98 to 101 | 135 to 150 |
| lmdb, with its pages already watched | 286 to 501 | 403 to 516 |
| nuraft | 153 | 77 to 95 |

nuraft has 51,621 steps. Its largest costs were the kernel (19%), the race filter (15%) and the collection of marks (8%).
`sample` was not measured.

## What failed

| Attempt | Result |
|---|---|
| One translation unit for `scheduler`, `model` and `detect` | 0.99 to 1.01 on three programs; equal best rounds on the fourth. |
| Scalar `ThreadSet` operations (`-fno-tree-vectorize`) | 0.86 to 0.92, against 0.80 to 0.88 for 32-byte copies in the same run. |
| Huge pages for the undo arena and the retained masks | `replay` costs 1.16 to 1.69 times as much as at a94512c. |

Not tried: a separate short path for the common step, keeping `StepOptions` between steps, narrower thread sets and
devirtualized `Machine` calls. After the first change, `prepare_step` and `execute_step` together had under 7% of the time.

## Short schedules were slower with prediction

`counter_benchmark` and `epoch_reclamation` had become slower than in earlier releases. The guess that the pipe, the
executor or the explorer was the cause was wrong: the server's own code had 3 to 6% of the time. A build that never
predicts showed the cause. `PredictionPolicy` charged a fixed quarter of a walk for recording, and nothing for storing
and matching certificates. It now times those two, and measures the share from 32 unrecorded walks in every 2,048.

CPU microseconds per schedule of all processes of a complete `heddle run --jobs 1`, with their start-up, by
`perf stat -e task-clock`, in alternating runs under load:

| Program and limits | 4ea869a | Measured share | Reference |
|---|---|---|---|
| `4 12 0 thread`, `--max-switches 3` | 58, 78, 57 | 53, 53, 52 | |
| `8 20 0 thread`, `--bound 1 --max-switches 2` | 217, 162 | 144, 95 | Without prediction: 87, 75 |
| `epoch_reclamation` | 123, 94 | 95, 93 | f811b3c: 87, 89 |
| `seqlock` | 93, 54 | 83, 39 | |
| `failover`, first 10 s | 735 | 648 | |
| leveldb, first 10 s | 11,811, 10,552 | 9,457, 13,998 | |

Builds that run at the same time on one core share the load, and so compare better. In one such round the two counter
tests cost 0.75 and 0.73 times as much as at 4ea869a, the same as without prediction. `epoch_reclamation` cost 0.82
times as much, which is still 1.18 times the cost at f811b3c; without prediction it was 1.15 times.

## The root's control schedule

CPU time of the control schedule of `lost_update_until_wakeup.c` at `--max-steps 150000`, relative to the build
without the change, in three rounds on one shared core:

| Change | Ratio |
|---|---|
| No race detector in a control schedule | 0.76, 0.75, 0.80 |
| Enabled sets hashed apart, when they change | 0.97, 0.96, 0.96 |
| 16-bit tags in the spin detector; rejected, `experiments/spin-visit-tags.patch` | 1.03, 0.99, 1.00 |

The control still takes about four fifths of the time to the bug. A limit of `max_steps` after a sleep of main would
remove most of that, but finite work of up to 16 times `max_steps` would then be a false bug.

## Findings and `sample`

In lmdb's first 8 s under `auto`, the kernel's clearing of new pages had 30% of the time, `RaceReporter::add_access` 6%
and the server's own code, which symbolizes, 1.2%. No function that builds or encodes a finding reached 0.6%.

`sample --executor replay` cost 112 ms per schedule on leveldb, against 126 to 142 ms for ThreadSanitizer. With `auto`,
its first 14 samples cost 518 ms each, because the memoizer may spend 50 replays before it gives up. NuRaft's first 10
samples took about 1.5 s of CPU time each. They include a timing assumption, and the profile shows many further replays.
