# What the fixes of rules version 5 cost

`bench/benchmark.py examples/bench.toml --single-run --cluster` on a 32-core AMD EPYC VM, three runs of each commit in turn. The candidate had the fixes of
the plugins, the executors, the control schedules, the streams, the mappings and the storage, but not the later ones of disabled loops and their testers' regressions.

| Commit | Schedules | Wall seconds | Core-ms per schedule | Seconds that the VM waited for its host |
|---|---|---|---|---|
| c361bf4 | 540,476 | 23.5, 14.7, 14.7 | 0.845, 0.634, 0.625 | 276, 111, 114 |
| 72a7bfa | 540,476 | 21.7, 15.7, 20.6 | 0.753, 0.663, 0.823 | 271, 126, 196 |

Every program kept its schedule count, and every run was complete with no bug. The median cost per schedule is 19% higher, and the best 6% higher. The median lies inside
the release's range, and the slow runs are those in which the host was busy, so these runs cannot separate a cost of that size from noise. Nothing was tuned.

With the later checks of scopes, red zones and reuse, commit df96f13 has 614,100 schedules, 14% more. One run on a cluster on another 32-core VM was complete with
no bug, in 17.3 s and at 0.825 core-ms per schedule. It did not alternate with the release.
