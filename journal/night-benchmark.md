# A benchmark that predicts the night

**Problem.** A night costs 477 core-hours, and short profiles from the start of a tree had misled three tuning decisions.
[The method](../docs/contributors/night-benchmark.md) has to fit a few minutes on 32 cores.

Builds whose trees differ draw different keys, so the figures below compare different chains. `--sample-directory` [has since removed that](step-instructions.md#method).

## Options

Whole subtrees are the faithful unit, but one of `lease_table_1` takes about 80 s by estimate, and a chain needs five. That leaves three samples per
program, and samples differ 100-fold. So a sample is a chain of windows. The table has core-ms per schedule on e407710, in single runs.

| Program | The night | 48 chains, 4 windows of 32 | 32 chains, 8 windows of 16 |
|---|---|---|---|
| `log_append_1` to `_5` | 7.1, 4.4, 5.2, 7.3, 16.9 | 8.3, 5.9, 8.3, 13.4, 34.8 | 7.1, 7.4, 12.7, 17.1, 47.5 |
| `lease_table_1` to `_5` | 22.7, 20.5, 10.9, 6.0, 6.2 | 25.6, 27.9, 14.7, 8.3, 10.1 | 36.1, 32.1, 19.0, 9.2, 14.4 |
| The other forty, core-hours | 64 | 88.5 with 12 chains of 8 windows of 192 | 76.5 with 4 chains of 8 windows of 2,048 |

- With 12 chains of 8 windows of 192, the ten costly programs did not end in 330 s.
- The better setting overstates by 1.13 to 2.06, so its ratios between programs are off by -23% to +41%. The error grows with the number of threads,
  since a window is then shorter than one step's alternatives. Windows therefore now have 4 schedules per thread.
- **That setting is not calibrated.** On e407710 its ten costly programs did not end within the 200 s that three runs allowed them.
- Independent probes misjudged the size of the `failover` trees up to 37-fold between runs, so deep trees take their size from the estimator.

## Commit 4759dfc against e407710

Three alternating runs on 32 cores; the median and the range. The night has 24 chains per costly program and 8 per other one,
`replication.toml` 6 and `libraries.toml` 8. The estimated sizes of the replication and library trees agree within 2%.

| | e407710 | 4759dfc |
|---|---|---|
| The ten costly programs, predicted core-hours | no result; the real night took 414 | 219 (208 to 234) |
| The other forty, predicted core-hours | 90 (88 to 95); the real night took 64 | 93 (88 to 99) |
| `replication.toml`, geometric mean of core-ms | 7.24 (7.22 to 8.03) | 4.14 (3.92 to 4.81) |
| `libraries.toml`, the same | 25.1 (22.2 to 26.1) | 18.9 (17.8 to 20.5) |

| Core-ms, median | e407710 | 4759dfc |
|---|---|---|
| `log_append_1` to `_5` | | 2.2, 1.4, 1.7, 2.9, 9.4 |
| `lease_table_1` to `_5` | | 15.7, 10.6, 6.8, 3.5, 3.3 |
| `read_repair`, `shard_rebalancing`, `crdt_merge` | 6.3, 18.3, 28.4 | 1.3, 7.7, 13.8 |
| `snapshot_transfer`, `chain_replication`, `hinted_handoff` | 2.9, 10.1, 2.8 | 1.8, 7.1, 2.1 |
| `raft_log`, `group_commit` | 2.1, 15.6 | 1.7, 19.2 |
| `async_logger`, `concurrent_queue` | 19.3, 31.5 | 12.2, 29.2 |

The prediction for the night is 312 core-hours (295 to 334), which has overstated the real cost in every comparison so far. What stands in the way:
`lease_table` is 148 of those hours, the forty cheap programs have not gained at all, and [tapes](tapes.md) made some storage tests slower.

## Commit a31f2cc against 1853f8f

Three alternating runs on 32 idle cores, with 24 chains per costly program and 8 per other one; the median and the range. The numbers of measured
schedules of the costly programs agree within 0.05%. The second commit also checks for leaks.

| Predicted core-hours | 1853f8f | a31f2cc |
|---|---|---|
| The ten costly programs | 208 (195 to 228) | 93 (80 to 101) |
| The other forty | 88 (82 to 97) | 64 (53 to 67) |
| The night | 296 (277 to 325) | **161** (133 to 165) |

| Core-ms at a31f2cc, median | `_1` | `_2` | `_3` | `_4` | `_5` |
|---|---|---|---|---|---|
| `log_append` | 1.58 | 0.82 | 0.73 | 0.86 | 1.68 |
| `lease_table` | 6.86 | 5.62 | 3.53 | 1.45 | 1.12 |

This is a prediction, and about 19 hours of the gain come from a [rule for running ahead](running-ahead.md) that helps the predictor's short windows more than a real night.
One run of the forty without the leak check gave 58 hours, right after 53 with it, so its cost is below the noise of this method.

## Commit fbd54e6 against e407710

Three alternating runs on 32 idle cores, on equal chains (`--sample-directory`), with 8 chains per program, 16 for the libraries and 5 for storage. The figures are geometric means of core-ms per schedule:
the median and the range. e407710's first run of `fresh.toml` exceeded its 70 s, so it has two. No schedule fell back to `replay`.

| Suite | e407710 | fbd54e6 | Ratio | Best program | Worst program |
|---|---|---|---|---|---|
| `replication.toml` | 6.02 (6.01 to 6.28) | 2.85 (2.59 to 2.86) | **0.47** | `read_repair` 0.26 | `snapshot_transfer` 0.60 |
| `libraries.toml` | 27.5 (25.8 to 28.4) | 15.7 (15.3 to 16.1) | **0.57** | `concurrent_queue` 0.54 | `async_logger` 0.61 |
| `fresh.toml` | 28 (27.5 to 28.6) | 16.8 (15.2 to 17) | **0.60** | `consumer_group` 0.45 | `lock_manager` 0.70 |
| `bench.toml` | 0.581 (0.553 to 0.645) | 0.291 (0.285 to 0.299) | **0.50** | `buffer_pool` 0.15 | `epoch_reclamation` 1.36 |
| `storage.toml` | 3.91 (3.79 to 4.13) | 2.62 (2.61 to 2.85) | **0.67** | `request_timers` 0.42 | `erasure_coding` 1.03 |

**The target of 0.33 is missed for the first three suites.** [Misses](memory-bound-misses.md) and [steps](step-instructions.md) have the measurements of what stands in the way.

The cheapest programs are noisy in windows this short. So those near or above 1 ran again at a151ab7, with 32 chains of 8 longer windows: `epoch_reclamation` 0.96, `deduplication` 1.06, `seqlock` 1.05,
`hazard_pointer` 0.83 and `erasure_coding` 0.85, as ratios of the medians of three alternating runs.

`bench/holdout/fresh.toml` was written after the last tuning, without reading the executor. It gains less than the tuned suite, and four of its six programs cost 0.3 to 0.8 native runs:

| Program | e407710, core-ms | fbd54e6 | Native, ms |
|---|---|---|---|
| `blob_collection` | 100 | 52.4 | 65 |
| `causal_delivery` | 17.8 | 11.6 | 72 |
| `consumer_group` | 61.7 | 27.8 | 62 |
| `lock_manager` | 28.2 | 19.9 | 68 |
| `metric_rollup` | 2.44 | 1.37 | 47 |
| `online_index` | 64.4 | 41.3 | 80 |

The night's ten costly programs are predicted at 92.5 core-hours (84 to 102) at a151ab7. An earlier benchmark gave 93 (80 to 101) for the code of the [real night](night-a1b3f8c.md), so they have not measurably gained since.

**A failed attempt.** Counting the costs of division in accesses instead of ticks would have made its tests independent of the load. In three alternating runs, `replication.toml` stayed at 0.92 to 1.02,
but `lease_table_1` went from 7.5 to 8.3 core-ms to 11.7 to 13.4. So only the tests use such nominal costs.

## Commit 1741f39 against e407710

Three alternating runs of `bench/compare_builds.py` on 32 idle cores, with the options in [the manual](../docs/contributors/performance.md#the-cost-of-a-schedule). Cells are core-ms per schedule: the median and the range.
A suite's row has the geometric means of the programs above it. `fresh.toml` has six new programs, so it does not compare with the section above. Only e407710 fell back to `replay`, for one schedule of `commit_index`.

| Program | e407710 | 1741f39 | Ratio | Native ms |
|---|---|---|---|---|
| `raft_log` | 2.76 (2.55 to 2.81) | 1.45 (1.22 to 1.46) | 0.52 | 31.4 |
| `chain_replication` | 8.49 (8.26 to 8.9) | 4.32 (4.2 to 4.44) | 0.51 | 32.8 |
| `read_repair` | 5.15 (4.92 to 5.15) | 1.59 (1.39 to 1.7) | 0.31 | 32.7 |
| `group_commit` | 9.43 (8.98 to 10.6) | 5.55 (5.21 to 5.61) | 0.59 | 39.6 |
| `snapshot_transfer` | 1.47 (1.39 to 1.62) | 0.895 (0.85 to 1.05) | 0.61 | 35.2 |
| `crdt_merge` | 12.4 (11.5 to 13.3) | 4.2 (4.11 to 4.25) | 0.34 | 46.5 |
| `hinted_handoff` | 3.3 (3.05 to 3.68) | 1.55 (1.32 to 1.57) | 0.47 | 68.0 |
| `shard_rebalancing` | 14.5 (12.9 to 14.7) | 5.68 (5.26 to 6.03) | 0.39 | 42.5 |
| **`replication.toml`** | 5.56 (5.48 to 5.77) | 2.53 (2.39 to 2.65) | 0.45 | 39.8 |
| `async_logger` | 18.7 (17.4 to 20.9) | 11.3 (11 to 12.8) | 0.60 | 4.0 |
| `concurrent_queue` | 29.3 (28 to 32.8) | 16.6 (16.3 to 19.6) | 0.56 | 3.4 |
| **`libraries.toml`** | 23.4 (22.1 to 26.2) | 13.5 (13.5 to 15.8) | 0.58 | 3.7 |
| `backup_pipeline` | 2.44 (2.39 to 2.48) | 2.45 (2.31 to 2.49) | 1.00 | 45.8 |
| `merkle_repair` | 1.08 (1.03 to 1.1) | 0.841 (0.832 to 0.911) | 0.78 | 30.7 |
| `page_cache` | 23 (20.3 to 23.2) | 16 (15.8 to 16.1) | 0.69 | 38.5 |
| `paxos_log` | 13.8 (13.6 to 14.4) | 5.16 (5.16 to 5.32) | 0.37 | 65.8 |
| `versioned_accounts` | 4.45 (4.17 to 4.46) | 2.3 (2.24 to 2.4) | 0.52 | 56.9 |
| `table_compaction` | 9.37 (9.2 to 10.5) | 3.56 (3.51 to 3.56) | 0.38 | 45.6 |
| **`fresh.toml`** | 5.67 (5.65 to 5.75) | 3.37 (3.32 to 3.37) | 0.59 | 45.8 |
| `log_append` | 3.29 (3.21 to 3.32) | 0.586 (0.546 to 0.593) | 0.18 | 47.3 |
| `commit_index` | 0.41 (0.37 to 0.423) | 0.28 (0.228 to 0.296) | 0.68 | 44.7 |
| `mpmc_ring` | 0.144 (0.127 to 0.155) | 0.117 (0.088 to 0.127) | 0.81 | 40.7 |
| `log_shipping` | 0.671 (0.582 to 0.993) | 0.236 (0.214 to 0.256) | 0.35 | 44.7 |
| `seqlock` | 0.072 (0.064 to 0.072) | 0.044 (0.04 to 0.045) | 0.61 | 30.5 |
| `work_stealing` | 0.418 (0.416 to 0.535) | 0.519 (0.505 to 0.543) | 1.24 | 41.9 |
| `hazard_pointer` | 0.14 (0.12 to 0.169) | 0.105 (0.104 to 0.114) | 0.75 | 54.4 |
| `epoch_reclamation` | 0.105 (0.094 to 0.108) | 0.083 (0.082 to 0.089) | 0.79 | 39.5 |
| `deduplication` | 0.061 (0.052 to 0.078) | 0.067 (0.066 to 0.08) | 1.10 | 47.8 |
| `lease_table` | 2.01 (1.96 to 2.03) | 0.387 (0.385 to 0.436) | 0.19 | 37.1 |
| `buffer_pool` | 0.242 (0.194 to 0.319) | 0.129 (0.112 to 0.14) | 0.53 | 40.1 |
| `failover` | 0.253 (0.237 to 0.262) | 0.167 (0.151 to 0.197) | 0.66 | 37.7 |
| **`bench.toml`** | 0.3 (0.291 to 0.302) | 0.167 (0.161 to 0.175) | 0.56 | 41.8 |
| `write_ahead_log` | 2.39 (2.14 to 2.7) | 2.08 (1.98 to 2.41) | 0.87 | 39.1 |
| `compaction` | 19.9 (19.6 to 20.8) | 10.5 (10.4 to 11.1) | 0.53 | 39.7 |
| `ordered_index` | 10.9 (10.1 to 11.7) | 8.89 (8.79 to 8.92) | 0.82 | 33.3 |
| `state_machine` | 5.99 (5.32 to 6.17) | 6.88 (5.88 to 7.01) | 1.15 | 29.6 |
| `block_cache` | 23.1 (21.7 to 25.2) | 13 (13 to 14.8) | 0.56 | 40.4 |
| `request_timers` | 5.21 (4.8 to 5.38) | 2.24 (2.22 to 2.47) | 0.43 | 39.3 |
| `segment_compression` | 9.6 (9.24 to 10.4) | 5.95 (5.9 to 6.2) | 0.62 | 39.7 |
| `socket_replication` | 1.51 (1.35 to 2.15) | 1.53 (1.5 to 1.64) | 1.01 | 23.6 |
| `snapshot_isolation` | 5.91 (4.63 to 6.02) | 3.88 (3.6 to 4.13) | 0.66 | 34.5 |
| `erasure_coding` | 0.175 (0.174 to 0.258) | 0.155 (0.138 to 0.212) | 0.89 | 43.1 |
| `anti_entropy` | 2.87 (2.76 to 3) | 2.37 (2.18 to 2.38) | 0.83 | 36.6 |
| `multipart_upload` | 0.213 (0.202 to 0.246) | 0.189 (0.184 to 0.19) | 0.89 | 48.5 |
| **`storage.toml`** | 3.52 (3.35 to 3.8) | 2.65 (2.59 to 2.65) | 0.75 | 36.7 |

**The target of 0.33 is missed for the first three suites.** No program was to cost 10% more than at e407710, but the medians of `work_stealing` and `state_machine` do, and `deduplication` is at that limit.
The ranges of all three overlap with e407710's, so they ran again at 6ff2cb4 with more chains, in three alternating runs:

| Program | Options | e407710 | 6ff2cb4 | Ratio of the medians |
|---|---|---|---|---|
| `work_stealing` | `--samples 64 --windows 8 --window-size 24` | 0.444, 0.472, 0.493 | 0.451, 0.416, 0.420 | 0.89 |
| `deduplication` | The same | 0.067, 0.074, 0.076 | 0.076, 0.076, 0.074 | 1.03 |
| `state_machine` | `--samples 32` | 7.18, 6.63, 6.60 | 6.25, 5.83, 5.78 | 0.88 |

With those, no program costs 10% more. The other programs were not repeated, and their ratios from few chains are as uncertain.

Six more alternating runs at 1680267 had the first measurement's windows, 64 chains for the first two programs and 32 for the third. The ratios of their medians were 0.92, 1.06 and 0.91.
The chains start at equal keys, but the two versions' rules give `work_stealing` different windows: 13,634 schedules against 10,625.
