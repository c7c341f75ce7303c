# Tapes: following a similar schedule

## Problem

At e407710 a hit cost 3 to 8 µs, and 12 µs on a loaded machine. Hits, the race filter and prediction took a third of the night and
over half of most replication and library tests. The profile was flat and bound by cache misses: `chain_replication` spent 18% in
`update_page`, 10% in comparing lines, 7% in writing them and 19% in six functions of the filter. [Prediction](predicted-schedules.md)
avoided all that, but only for a whole schedule, and one failed compare-exchange or one new segment made it fail.

The limit is the scheduler's step, 0.3 to 0.6 µs, which every design keeps.

## What repeats

`experiments/tapes/repetition_probe.patch`, against e407710, turns prediction off and compares each schedule's entries with those of
all earlier schedules. One process for 30 to 50 s from the middle of each tree; the shares are of all lookups.

| Program | Lines read / written per entry | Lines of images read | In a known suffix | In known runs of 8 or more | Runs per schedule | Unordered segments | Known pair of a segment and its unordered ones |
|---|---|---|---|---|---|---|---|
| `log_append_1` | 11 / 4 | 163 | 62% | 80% | 1.2 | 23 | 75% |
| `lease_table_1` | 14 / 8 | 228 | 36% | 70% | 8.1 | 22 | 80% |
| `chain_replication` | 16 / 16 | 138 | 54% | 98% | 2.9 | 75 | 94% |
| `raft_log` | 11 / 8 | 909 | 88% | 96% | 2.4 | 33 | 95% |
| `group_commit` | 15 / 12 | 600 | 57% | 93% | 4.5 | 20 | 88% |
| `read_repair` | 12 / 9 | 1,035 | 84% | 95% | 3.0 | 32 | 92% |
| `async_logger` | 9 / 7 | 1 | 71% | 94% | 22 | 46 | 98% |
| `concurrent_queue` | 2 / 3 | 0 | 63% | 94% | 27 | 5,852 | 97% |

Nearly every hit is in one of a few long runs of an earlier schedule, and few segments are unordered with a new one.

## Options

| Option | Assessment |
|---|---|
| Composite entries with net inputs and writes | Not built. The net inputs of large segments are new images, so building a run costs as much as recording its bytes. Recording takes 5 to 16% of the time for 1 to 5% of the work, and composites would record all of it, once per variant of the run. |
| Skip a suffix by an exact state key | Not built. Dead stack bytes and clocks differ after one failed compare-exchange, lazy images have no incremental hash, and a suffix has only 36 to 88% of the lookups. |
| Skip the suffix's steps too | Not built: the spin detector's histories, step numbers and fairness would have to be in the key. |
| Smaller entries and more prefetching | Not built. It leaves the cost proportional to the lines, which are up to 1,000 per hit. |
| Validate by the writers of each input | Not built. Lines are shared and partly written, so it needs a version per byte, or the byte comparisons again. |
| Follow an earlier tape, and check only the differences | Chosen. Its cost follows what differs, it needs no summary of a run, and it subsumes prediction, which was deleted with its certificates, tracked words and policy. |

[The executors page](../docs/contributors/executors.md#tapes) has the design and its argument. Races are not taken from the tape:
the unordered sets equal the reference's in only 21 to 80% of the lookups, because the preempted thread has stopped elsewhere. The
filter remembers its own verdicts instead.

## Choosing the reference

The first version took the latest tape with the same last segment in each thread, and could spend a credit that followed segments earned.

| Version | `chain_replication`: time in alignments | `async_logger` |
|---|---|---|
| A credit across schedules | 41 to 43% | 17 to 23% |
| A limit per attempt that grows with the common suffix, and a first key for permutations | 13% | 39% |
| A limit per schedule: a part of the possible gain and half the cost of its other hits | 12% | 10% |

- **Wrong guess:** the gaps were expected to be permutations of the same segments. In `chain_replication` 790 of 810 segments in gaps had no
  partner. The latest tape was often that of a reuse deviation, in which the small segments of system calls are equal and all large ones differ.
- A limit per attempt failed on the library tests, which lose their reference 100 to 300 times per schedule.
- A further key, the last 16 segments of each thread, tells the variants apart. In one concurrent pair of 18 s runs the followed share of the hits went from 97.7 to
  98.4% in `chain_replication` and from 84.7 to 88.9% in `async_logger`, and stayed within 0.5 points in two other programs.

## After the first version

The machine was loaded, and the time of one binary varied by a factor of 2. So these changes were judged by their functions' share of a
`perf` profile, before and after, from one run each.

| Change | Program | Before | After |
|---|---|---|---|
| Composites for deferred writes: applying lines, against that plus composing and updating pages | `async_logger` | 12.8% | 11.1% |
| | `seqlock_1` | 7.7% | 6.4% |
| | `chain_replication` | 30% | 27% |
| Composites for deferred allocations and frees | `async_logger` | 7.3% | 4.7% |
| | `chain_replication` | 5.9% | 8.9%; the composites then got copies of the headers that they had loaded |
| The last passed batch in the entry, instead of only in a table | `failover_1` | 9.4% | 3.2% |
| The last passed frames in the entry, for accesses to other stacks | `failover_1` | 11.3% | about 3% |
| Remembering the common prefix with recent tapes | `seqlock_1` | 3.0% | 1.3% |
| The count of watched granules in the entry, instead of a hash table | `snapshot_transfer` | 16.5% | 0.8% |
| Storing tapes more often, and counting an image's lines fully in the cost of a gap: time in alignments | `chain_replication`, `read_repair` | 14%, 12% | 8%, 7% |

**Composites gained far less than expected.** They were meant to make the deferred writes five times cheaper. But the runs that must be
applied end at a miss, and a schedule with misses has runs that recur only a few times. They stay because their cost does not grow with
the length of a known run.

The union of the unordered accesses and the separate heap for entries were not measured apart from each other.

The gaps of four replication tests had 11,000 to 21,000 lines of images per schedule, and about half belonged to an image that both gaps have.
Skipping the pages with equal sequences of writers took `read_repair` from 1.12 to 1.08 core-ms and `write_ahead_log` from 3.27 to 3.09, in one
concurrent pair of 20 s runs each.

## Against e407710

These compare whole commits, so they include the faster translator, the new allocator and the shorter step. No run of tapes alone on a quiet machine
exists. Core-ms per schedule from `predict_suite --jobs 1 --samples 2`, one run each on a shared machine, at commit ff88659. The windows had 6
schedules per thread for the library test, 8 for the replication tests and 16 for the storage tests.

| Program | e407710 | Now | Ratio |
|---|---|---|---|
| `async_logger` | 41.4 | 24.7 | 0.60 |
| `hinted_handoff` | 4.36 | 0.96 | 0.22 |
| `raft_log` | 1.46 | 1.28 | 0.88 |
| `read_repair` | 11.9 | 2.26 | 0.19 |
| `shard_rebalancing` | 56.7 | 14.1 | 0.25 |
| `snapshot_transfer` | 4.96 | 2.12 | 0.43 |
| `block_cache` | 59.7 | 15.9 | 0.27 |
| `state_machine` | 1.77 | 1.30 | 0.73 |
| `request_timers` | 4.48 | 9.21 | **2.05** |
| `write_ahead_log` | 1.26 | 2.85 | **2.26** |

The runs of e407710 for `chain_replication`, `group_commit`, `crdt_merge` and `compaction` gave no result within their 70 s.

## Tapes do not subsume prediction everywhere

**Deleting prediction was premature.** The probe above had no storage test, and counted runs but not the size of their gaps. Some programs
have nearly only equivalent schedules, whose large segments are reordered over long distances. Prediction took each thread's answers in any order and
needed no memory. A tape has one order, so each such move ends the alignment, applies the writes and inserts the images of the gap.

`profile_executor` for 20 s, one concurrent pair each. The faster build gets further into a warm cache, which overstates the ratios.

| Program | e407710: core-ms, predicted | Now: core-ms, followed |
|---|---|---|
| `write_ahead_log` | 0.96, 92% | 2.58, 86% |
| `anti_entropy` | 0.74, 99% | 1.94, 86% |
| `socket_replication` | 0.68, 60% | 1.16, 77%, with four times the misses |
| `seqlock` of `bench.toml`, whole tree | 0.027, 93% | 0.036, 82% |
| `mpmc_ring` of `bench.toml`, whole tree | 0.083, 78% | 0.072, 81% |
| `compaction` | 1.41 | 1.39, 68% |
| `ordered_index` | 16.9, 46% | 17.4, 48% |

In short windows of `predict_suite`, nine programs of `bench.toml` cost 0.24 to 0.88 times as much as at e407710 and `mpmc_ring` 1.03, but `commit_index`
2.3 and `seqlock` 7 times. A 15 s profile of `commit_index` gave 0.68. The cause for `request_timers` was not examined.

A larger budget for alignments does not help (`experiments/tapes/gain_by_hit_cost.patch`, against ff88659): the followed share rose to 93 to 97%, but
`write_ahead_log` went from 3.0 to 3.7 core-ms, `anti_entropy` from 1.42 to 1.47 and `socket_replication` from 0.86 to 0.79. Two remedies remain:

- Restore `machine/prediction` of commit 8e99432 above the tapes, with its policy. Its argument must be checked again for the later changes.
- Follow a tape per thread, in any order, and check the swapped segments for conflicts as its `ConflictFinder` did.

The first was [chosen](prediction-above-tapes.md), and `request_timers` had another cause.

## Running ahead

Tapes do not subsume it, since it saves misses. But it starts at the first eviction, which every worker of a night reaches, and then may
cost as much as the misses. One process for 200 s with a budget of 2,000 MiB, both builds at the same time:

| Program | Core-ms with | Without | Steps per schedule with | Without |
|---|---|---|---|---|
| `log_append_1` | 5.6 | 5.3 | 659 | 529 |
| `lease_table_3` | 14.5 | 12.2 | 294 | 144 |

In the order of a chain, 5% of the attempts succeeded in `lease_table_3`, 28% in `compaction`, 36% in `lease_table_1` and 80% in `log_append_1`. It
now tries no further partner while fewer than one attempt in nine succeeds. The gain of that rule was not measured. Dropping the partners that
it already had was wrong, as a unit test showed: a good partner's results come late, beside the failures of the bad ones.

## What stands in the way

| Program | Scheduler and detector | Following | Alignments | Other hits, and applying writes | Race filter | Misses and the kernel |
|---|---|---|---|---|---|---|
| `async_logger` | 32% | 19% | 10% | 16% | 15% | 8% |
| `chain_replication` | 20% | 25% | 7% | 16% | 20% | 11% |

- A followed segment still reads nine cache lines of its entry, and writes two of the filter's log. Steps are bound by memory, not by instructions.
- `lease_table` follows a tape in only 55 to 68% of its hits, since most of its schedules are new orders. Misses are two thirds of its time.
- A gap's images are inserted, compared and erased byte by byte, unless their page has the same writers on both tapes.
- The kernel had 2% of the time once the cache was full, and 5 to 18% while it grew. That is the clearing of its pages, once per process, so it was left alone.
