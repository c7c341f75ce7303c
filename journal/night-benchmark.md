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
