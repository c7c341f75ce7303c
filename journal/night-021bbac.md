# A night on 1,000 machines, at 021bbac

These figures stood in the manual until [a later night](night-a1b3f8c.md) replaced them. [The whole night](whole-night.md) has what they led to.

All measured figures are from one cluster of 1,000 virtual machines, and each from a single run. A worker had one core and 4 GiB.
Three storage nodes with etcd and two coordinators had four cores each, and were
[deployed](../docs/operators/deployment.md#a-cluster-on-several-hosts) with `heddle cluster init`. Traffic went through tunnels that use the
machines' cores. The nodes ran commit 021bbac, except where a later commit is named. Those commits had
[earlier rules and a faulty GCC plugin](../CHANGELOG.md#release-e407710), so today's programs and counts differ.

## A whole night

`examples/nightly.toml` ran to one complete report: **700,797,804 schedules in 42 min 52 s, on 600 workers for the first
19 minutes and on 994 from minute 22.** The workers were busy for 544 core-hours, which would take 600 of them about 55 minutes.
From minute 17 the coordinators had the [chains](../docs/contributors/architecture.md#chains) of commit 6b60a92.

| Programs | Schedules | Core-ms per schedule | Core-hours |
|---|---|---|---|
| The ten of `log_append` and `lease_table` | 142M | 6.2 to 22.5 | 478 |
| The other forty | 559M | 0.03 to 1.8 | 66 |

From minute 23 to minute 41, the night's busy time was 98.1% of the 994 workers' time, and daytime runs took another 1.2%.
A schedule took 11.8 bytes per replica, and 21.7 in the program with the largest records. Forty random records of each program were
run again with the `replay` executor, and all 2,000 were equal.

### Faults

| Minute | Fault |
|---|---|
| 3 | 15 workers lost power for 60 s, and 15 were paused for 70 s |
| 4 to 9 | 60 workers were cut off |
| 6 and 7 | One coordinator was paused for 30 s; the other was killed, and restarted 30 s later |
| 9 | The host of a storage node and an etcd member was destroyed; an empty one, with commit bdfd609, joined at minute 12 |
| 17 | Both coordinators were restarted; rebuilding the coverage took 8 s |

0.46% of the schedules were repeated. Three programs, with 33.7M schedules, ran again on 992 workers and gave the same listings.

## Daytime runs

`bench/daytime_load.py` submitted 30 runs per minute beside the night. Each was `work_stealing` and `seqlock` of
`examples/bench.toml`, and took 44 to 56 core-seconds on average. The wait is from the submission to the report.

| Conditions | Runs | Wait: median, 99th percentile | `status` of a short run: 99th percentile |
|---|---|---|---|
| 994 workers, no faults, a night of under 100,000 schedules per second | 300 | 4.2 s, 5.2 s | 0.23 s |
| 600 workers, the faults of minutes 3 to 12, up to 1.2M schedules per second | 300, of which 6 were refused as unavailable | 4.5 s, 24.3 s | 1.9 s |

In the second row, no wait exceeded 7.5 s while a coordinator was paused or killed, or a storage node was lost. All longer waits and
refusals fell into the night's first four minutes, or into the 45 s after the partition, when its workers uploaded their results.

The next figures are from a simulation of commit 1351fe8: the disabled cases of `PeakLoadTest`, with one seed and five short runs.

| Simulated workers | Wait | Wait with the leader killed | The night's loss, over the short runs' core time |
|---|---|---|---|
| 600 | 4.8 to 5.0 s | 7.4 s | 1.18 |
| 1,000 | 5.1 to 5.2 s | 7.8 s | 1.32 |

## The next bottleneck

The storage nodes saturate first, because each validates every record. Four cores were fully used at about 1.1M schedules per
second. When 992 workers started 23 programs at once, three of them at about 0.1 ms per schedule, the storage nodes refused writes for
about three minutes. Workers retried and the runs lost nothing, but progress stopped and `status` timed out.

Commit bdfd609 makes the validation cheaper, and 2d506c5 and c0d6f75 confine an overload to the run that causes it. Their effect on this cluster has not been measured.
The [ledger page](../docs/contributors/ledger.md) has the storage nodes' limits under synthetic load.

Each coordinator receives every worker's heartbeat and plans on one thread, so more coordinators add availability and no
capacity. With 994 workers, the leader used about one core in all. A worker with several slots sends one heartbeat for all of them.
