# What the fixes of rules version 5 cost

`bench/benchmark.py examples/bench.toml --single-run --cluster` on a 32-core AMD EPYC VM: one warm-up and five runs of each commit, in turn.
Every run was complete. Nothing was tuned.

| Commit | Schedules | Wall seconds | Core-ms per schedule | CPU seconds of the VM, median |
|---|---|---|---|---|
| c361bf4 | 540,476 | 9.9, 9.3, 9.3, 10.1, 9.9 | 0.557, 0.521, 0.517, 0.565, 0.555 | 313 |
| 23263d8 | 616,216 | 12.5, 12.8, 12.7, 13.6, 14.1 | 0.615, 0.630, 0.624, 0.663, 0.691 | 403 |

The median run takes 29% longer: it has 14% more schedules, and each costs 14% more. The ranges of the two commits do not overlap.
The additional schedules are in `log_shipping` (47%), `hazard_pointer` (30%), `work_stealing` (28%), `failover` (17%) and `commit_index` (11%).
The largest increase per schedule is that of `lease_table`, from 1.99 to 3.24 core-ms. docs/contributors/performance.md has every program.
