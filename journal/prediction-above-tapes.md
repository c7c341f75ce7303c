# Prediction above tapes, and the floor of old work

## Problem

[Tapes](tapes.md) replaced [prediction](predicted-schedules.md), and six programs became 1.2 to 2.6 times as costly as at e407710. The forty cheap
programs of the night gained nothing.

**Method.** The machine was loaded, and one binary's time varied threefold. Variants therefore ran at the same time on one CPU, over the same
schedules of `predict_suite`, once each; equal binaries then differ by up to 5%. For smaller changes a **unit** is 1% of the time that `perf`
attributes to the scheduler and the detector, whose code the change leaves alone. Sums of units repeat within about 3%.

## Where the time was

`experiments/prediction/schedule_class_probe.patch`, against 491debe1, calls a schedule **repeated** if an earlier one had the same multiset of segments.
The shares of the time are of the last three quarters of one process of `predict_suite`, with its warm-up windows.

| Program | Schedules | Repeated | Their hits, as a share of the time | Other schedules' hits | Misses |
|---|---|---|---|---|---|
| `seqlock_3` | 26,375 | 99% | 93% | 5% | 1% |
| `buffer_pool_3` | 24,090 | 85% | 74% | 25% | 1% |
| `mpmc_ring_3` | 23,615 | 82% | 60% | 32% | 8% |
| `epoch_reclamation_3` | 23,741 | 66% | 54% | 44% | 2% |
| `chain_replication` | 482 | 49% | 24% | 61% | 15% |
| `read_repair` | 716 | 93% | 31% | 14% | 54% |
| `hinted_handoff` | 818 | 71% | 16% | 22% | 62% |
| `raft_log` | 674 | 70% | 13% | 24% | 63% |
| `write_ahead_log` | 824 | 84% | 18% | 29% | 53% |

**Wrong guess:** repeated schedules were thought to be costly because they lose their reference. In `buffer_pool_3` they followed 259 of 264 hits and
applied the writes of 6, and still cost over three times their scheduler steps. Following, the race filter and storing the tape are each a few cache misses per segment.

## Options

| Option | Assessment |
|---|---|
| Follow a tape per thread, in any order, with a conflict check | Not built. It saves only alignments and late writes, about a fifth of the time, and the check at each step would cost what the race filter does, about a tenth. Following and the filter would stay. |
| Restore prediction above the tapes | Chosen. It skips all of these, and checks conflicts once, at the end. The price is two mechanisms, and recording. |
| Stop at a known state, and append the known rest of the record | Not built; see [below](#what-stands-in-the-way). |

| Core-ms per schedule | Schedules | e407710 | Tapes | Both |
|---|---|---|---|---|
| `seqlock_3` | 6,912 | 0.34 | 0.43 | 0.27 |
| `commit_index_3` | 688 | 0.44 | 0.71 | 0.45 |
| `log_shipping_3` | 970 | 1.09 | 1.57 | 0.49 |
| `mpmc_ring_3` | 6,912 | 0.55 | 0.53 | 0.41 |
| `failover_3` | 706 | 0.21 | 0.92 | 0.33 |
| `epoch_reclamation_3` | 6,912 | 1.17 | 0.70 | 0.78 |
| `write_ahead_log` | 256 | 4.7 | 7.9 | 4.6 |
| `socket_replication` | 257 | 10.3 | 10.1 | 4.7 |
| `request_timers` | 288 | 8.6 | 11.4 | 7.8 |

The last column includes the next section's fix. Neither mechanism subsumes the other: with prediction but no stored tape, `epoch_reclamation_3` took
398 units instead of 306, `log_shipping_2` 678 instead of 484 and `async_logger` 386 instead of 333. On the small trees of `bench.toml`, tapes gain nothing.

## `request_timers` had nothing to do with tapes

It had 276 misses per schedule, against 12 at e407710, with the same share of executed accesses. A log of the misses showed that 96% ended at one
request. Under a reuse deviation, the allocator acquired the donor's clock for each donated block, which divided a step that fills a container into
thousands of segments with new registers. The donor does not run within a step, so one request suffices. `socket_replication` had the same cause.

## Each later change by itself

| Change | Program | Before | After |
|---|---|---|---|
| The race filter fetches the results of all ranges and blocks at once, delays a batch's lookup by one batch, and compares pages before bytes. Units of the filter | `deduplication_3` | 55 | 24 |
| | `epoch_reclamation_3` | 40 | 31 |
| | `mpmc_ring_1` | 55 | 48 |
| No recording while few schedules are repeated. Units of recording | `async_logger` | 40 | 2 |
| A share of a prediction's cost instead of a calibration, which had turned prediction off in some runs where it paid. All units | `buffer_pool_3` | 362 | 339 |
| | `epoch_reclamation_3`, where it now stays on | 320 | **351** |
| Swapped steps are compared by the byte sets of their pages, not line by line. Units of the comparison | `seqlock_3` | 149 | 67 |
| | `seqlock_4` | 38 | 33 |
| | `deduplication_3` | 27 | 23 |
| Fewer rounds of the hash per call. Units of prediction | `seqlock_1` | 34 | 31 |
| Earlier prefetches of written lines and of the tapes' index, and no `memcmp` for a stale read. All units | `async_logger` | 291 | 270 |
| | `buffer_pool_3` | 332 | 325 |

Three changes had no gain above the noise here. They stay because clearing new pages took 3 to 14% of short runs, depending on the host, or because they
remove work that grows with the prefix: the store of tapes grows by 5 MB per second, the tables of predictions reuse their memory, and the lowest rollback
since a tape was stored bounds its common prefix.

## What failed

| Attempt | Result |
|---|---|
| Huge pages for all host tables | 0.92 to 1.05 on eight programs. The samples at `RegionTable` are misses on the entries' lines, not on the TLB. |
| Eight times the slots in each `RegionTable` | 0.95 to 1.12. |
| At most 16 donated blocks per step, since reuse deviations take 25 to 39% of `raft_log` and `group_commit` | 0.99 to 1.05 on four programs. One moved block makes every later scan of its container new. |
| No tape for a short rest of a schedule (`experiments/prediction/no_tape_for_a_short_rest.patch`, against bd9b3faf) | 0.96 to 1.03 on four programs of `bench.toml`, and the small test programs would no longer reach the tapes. |
| Keeping the union of the unordered accesses while only the clock grows | 38 units of the filter before and after in `concurrent_queue`, whose unions take 4% of its time. |
| A hash of the accesses as the sign of repetition | `async_logger` repeats its addresses with other data, so recording stayed on. |
| Serial numbers as that sign | It turned prediction off under evictions, where it saves most. An injected defect that was no longer detected showed this. |

## Commit a8565d8b against e407710

Three alternating runs on 32 quiet cores; the median and the range, in core-ms per schedule. These compare whole commits, so they include the other changes
to the scheduler and the translator. `predict_suite` had 4 chains per replication test, 3 per storage test and 2 per library test. `bench.toml` ran whole trees in `profile_executor` with 32 jobs.

| | Measured schedules | e407710 | a8565d8b | Ratio |
|---|---|---|---|---|
| `replication.toml`, geometric mean | 3,122 | 6.24 (5.85 to 7.12) | 3.91 (3.42 to 4.05) | 0.63 |
| Its best, `read_repair` | 336 | 12.9 (9.7 to 13.2) | 2.48 (2.44 to 2.88) | 0.19 |
| Its worst, `crdt_merge` | 240 | 3.79 (2.95 to 4.43) | 6.00 (4.58 to 6.27) | **1.58** |
| `libraries.toml`, geometric mean | 816 | 24.3 (23.2 to 24.6) | 16.6 (15.0 to 18.6) | 0.68 |
| `storage.toml`, geometric mean | 3,710, then 3,700 | 2.89 (2.79 to 3.10) | 2.17 (2.04 to 2.33) | 0.75 |
| Its worst, `ordered_index` | 432, then 430 | 9.71 (9.47 to 10.7) | 10.2 (8.98 to 11.8) | 1.05 |
| `write_ahead_log` | 288, then 287 | 3.35 (3.15 to 3.38) | 3.08 (2.70 to 3.20) | 0.92 |
| `request_timers` | 324 | 5.13 (4.95 to 5.35) | 4.21 (4.13 to 4.28) | 0.82 |
| `anti_entropy` | 432, then 431 | 1.93 (1.87 to 2.47) | 1.73 (1.46 to 1.98) | 0.90 |
| `socket_replication` | 289 | 2.30 (2.28 to 2.57) | 1.71 (1.57 to 1.98) | 0.74 |
| The worst of `bench.toml`, `epoch_reclamation` | 38,781, then 38,796 | 0.280 (0.273 to 0.288) | 0.286 (0.244 to 0.303) | 1.02 |
| `seqlock` | 29,953 | 0.198 (0.197 to 0.211) | 0.186 (0.178 to 0.187) | 0.94 |
| The forty cheap programs, predicted core-hours, from 3 chains each | | 100 (93 to 104) | 76 (64 to 80) | 0.76 |

- The runs of e407710 reached their timeout before `lease_table`, `buffer_pool` and `failover` of `bench.toml`, and once before `deduplication`, which had 1.01.
  In one earlier concurrent pair on the loaded machine, those three had 0.51, 0.61 and 0.74.
- With one job, `epoch_reclamation` and `deduplication` cost 1.07 to 1.08 times as much as at e407710, so their margin is small.
- **The two builds do not draw the same chains of `crdt_merge`**, since their trees differ. In a later run with `--print-samples`, one chain with two spurious events took
  20.3 core-ms and the other three 0.6 to 4.0, while e407710's four had no deviation and took 0.2 to 6.0. So 1.58 compares different schedules, and
  [six chains](night-benchmark.md) had given 0.49. Other programs' chains were not compared. A ratio that can be trusted needs far more chains, or the same keys in both builds.

## Checks

- `scripts/inject_defects.py` ran the 25 defects of predictions, tapes and the race filter. The tests detected 24, and the last after the fix above.
- The random conflicts and races also passed with 8 batches.
- `predict_suite --replay` gave the record hashes of `auto` for one short chain each, of 8 to 102 schedules, in 26 programs: all of `bench.toml` and `libraries.toml`,
  seven of `replication.toml` and five of `storage.toml`. So did `auto` with a budget of 200 to 450 MiB in the 24 of them that ended in time.

## What stands in the way

- **Old work costs about three times its scheduler steps.** In `buffer_pool_3`, of 325 units, the scheduler and the detector have 100, prediction and its
  check 50, following 35, alignments 28, applying writes 28, the race filter 30 and freed bytes 19. No function has over 4%, and most samples wait for memory.
  A predicted step mostly takes 1,300 to 2,100 ticks in the night's lock-free programs, and an executed one 5,000 to 11,000.
- **The steps of a known rest cannot be skipped cheaply.** A record lists the deviations of every later step. Those depend on the order of independent steps,
  through absolute step numbers in `StoreVisibility`, the donors of `HeapReuse`, the windows of `Fairness` and the series of `PollingLoops`, and
  `restrict_switch_points` edits the whole list at the end. An exact key needs a canonical form of a dozen heuristics. Predictions take about 45% of the
  cheap programs' time, so by estimate the gain would be under 30% there, and under 10% for `replication.toml`.
- **`replication.toml` is bound by misses.** With their page copies they take over half of six of its eight programs, and in those all of tapes, predictions and the
  race filter take 5 to 22%.
- Some guesses alternate between two answers under one key. A schedule that had a certificate was executed again in 28% of the cases in `log_shipping_2`,
  15% in `multipart_upload` and 7% in `buffer_pool_4`. Reads and queries have no guards, unlike segments.
