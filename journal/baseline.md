# The baseline

The baseline is commit 183e34b, tagged `baseline`, with `--executor replay`. That commit already has
the memoizing executor, so the option is part of the definition. From it on, `examples/bench.toml`
and its programs change only to fix a bug in them.

## Measurement

`heddle run --cluster cluster.toml --executor replay examples/bench.toml`, once, with race checking
on. The cluster was four 8-core AMD EPYC virtual machines with a worker each; 3 storage nodes,
2 coordinators and 3 etcd members shared those cores. CPU times come from `/proc` on each host. A
native time is the mean over the hosts of the median of 7 runs on one core; the hosts differed by up
to a factor of 2.

| Figure | Value |
|---|---|
| Report | complete, 349,894 schedules, no bugs |
| Wall time | 1,840 s |
| CPU time of all nodes | 57,674 s, or 165 core-ms per schedule |
| Ratio to the native run (52 ms) | 0.32 |
| Utilization | 97.4% |
| Repeated schedules | 0 |
| Ancestor replays | 5,805 (1.7%) |
| Coordinators and storage | 0.32% of the CPU time; etcd 0.38% |
| Stored | 17.4 bytes per schedule and replica |

| Program | Native ms | Worker core-ms | Ratio |
|---|---|---|---|
| `log_append` | 54 | 108 | 0.50 |
| `commit_index` | 56 | 163 | 0.35 |
| `mpmc_ring` | 57 | 128 | 0.45 |
| `log_shipping` | 57 | 277 | 0.20 |
| `seqlock` | 42 | 108 | 0.39 |
| `work_stealing` | 55 | 167 | 0.33 |
| `hazard_pointer` | 58 | 212 | 0.27 |
| `epoch_reclamation` | 50 | 133 | 0.38 |
| `deduplication` | 55 | 219 | 0.25 |
| `lease_table` | 48 | 167 | 0.28 |
| `buffer_pool` | 52 | 142 | 0.36 |
| `failover` | 48 | 123 | 0.39 |

## Findings

- The goal of 10 minutes on 32 cores was missed by a factor of 3. The native runs alone add up to
  574 s on 32 cores, so it would have allowed 5% for instrumentation, race checking and process creation.
- Distribution loses under 3%. The cost of a schedule is the only bottleneck.
- Each program's count equals its count at the smallest data size under the memoizing executor.
- These hosts had names in `/etc/hosts` and no DNS server. With gRPC's own resolver,
  `heddle cluster status` timed out on every node. The system resolver is now the default.
