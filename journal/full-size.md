# The system at full size

**The questions.**

1. What does `nightly.toml` cost on as many separate workers as can be had, from a pool and with two storage groups, and where does its time go?
   Each worker warms its own caches, so [the night on 300 workers](night-a1b3f8c.md) does not answer that.
2. What breaks first when a run with a deadline holds 20,000 small cases, upstream suites and the night's programs, three teams submit short runs beside it,
   and the faults of the design's target occur?

A rehearsal of the second run on 45 machines comes first, so that the large cluster does not wait for a faulty script or a fix.

## The rehearsal

At 01fa1c0b, with 36 one-core workers, two groups on hosts of two cores, and a deadline of 9 minutes for 20,067 programs. It cost 10 core-hours.
The leader, a node of group 1 and four workers were cut off for 300 s. Meanwhile a third of the workers and a node of group 0 were destroyed, and another node of group 1
had 30 disk operations per second. Then the new leader lost 20% of its packets.

Nothing broke: the report came after 9 min 1 s, the slowest `status` took 1.6 s, and the workers waited 3.1% of their time. The 27 short runs of three teams all completed.

- The submission took 33 s on the client's four cores, since it starts each case once.
- `failover_1` got a fifth of the core time and did not complete. Its tree was the largest that the plan could fit, until the cores were lost. The planner cannot foresee that.

## The cluster

A request for 609 machines was refused, and one for 500 failed after 7 minutes, which cost 58 core-hours. 399 started in 5 minutes: 390 one-core workers from a pool, with 4 GiB each,
two groups of three storage hosts with four cores, two coordinators with two, and a client with eight. The 11 machines that we asked were AMD EPYC of family 25. Traffic went through tunnels on the same cores.
Both runs used f4c95f63, and are single runs. With its start, the cluster cost 297 core-hours.

## Where the time goes

`examples/nightly.toml`, with default settings and no faults:

| | f4c95f63 | [a1b3f8c](night-a1b3f8c.md) | [e407710](night-e407710.md), on family 26 |
|---|---|---|---|
| Workers; storage groups | 390; 2 | 300; 1 | 494; 1 |
| Result | complete: **836,297,945 schedules in 23 min 6 s** | the same count in 38 min 58 s | 836,239,707 in 61 min 8 s, under older rules |
| Workers' busy time | **148.3 core-hours**, of which 141.7 are CPU time | 192.0 | 477 |
| Over the limit of 95 core-hours, or 14.6 min on these workers | **1.56** | 2.02 | 5.0 |
| First range started: half of the workers, 90%, the last | 0.5 s, 0.9 s, 1.5 s | 0.3 s, 0.4 s, 2.4 s | 2.7 s, 3.5 s, 4.4 s |
| Last range without a preemption ended | 7 s, 50 s, 171 s | | |
| Last range with one preemption ended | 116 s, 439 s, 506 s | | |
| Last range ended | 1,383 s, 1,384 s, 1,385 s: a long tail of 1.3 s | a tail of 0.8 s | 0.9 s |
| From the last range to the report | about 1 s | 8 s | 16 s |
| Why the last were last | They ran `lease_table_1`; none was slow or waited more than 2% | the same | the same |
| `status`, 439 calls: median, slowest 1%, slowest | 0.12 s, 0.59 s, 0.70 s | 0.16 s, 0.72 s, 2.6 s | 0.13 s, 0.5 s; one failed |
| A storage node; a coordinator | 0.40 to 0.57 cores, 400 MiB and 4.5 GiB of disk; 0.5 cores and 550 MiB | | |

No schedule was repeated or diverged, and 695,764 ran again as checks of workers. The limit is that of the study of e407710: each distinct segment once, at native speed on its faster processors. It was not measured again.

| Activity up to the 90%, from `report --timing` | Share |
|---|---|
| Cache hits, steps and race checks | 53.2% |
| Code whose inputs are new | 26.1% |
| Recording it | 6.7% |
| Off the CPU | 4.6% |
| Sharing and evicting segments | 4.2% |
| Building and encoding records | 2.4% |
| Replays in fresh processes | 1.9% |
| Waiting for a range | 0.8% |
| Waiting for storage | 0.0% |

| Programs | Core-ms per schedule | Core-hours | At a1b3f8c | At e407710 |
|---|---|---|---|---|
| `log_append_1` to `_5` | 1.95, 1.04, 0.89, 0.98, 1.22 | 26.5 | 26 | 170 |
| `lease_table_1` to `_5` | 7.8, 6.7, 3.7, 1.3, 0.67 | 75.2 | 103 | 244 |
| The other forty | 0.05 to 0.97 | 46.6 | 63 | 64 |

The two nights of this release differ in many changes and in their machines, so this table gives no change its own gain. [Eviction by cost](eviction-by-cost.md) and [longer chains](subtree-chains.md#longer-chains) aimed at `lease_table`.

**What stands in the way.** The machines computed for 95% of their time, and half of it went to hits, steps and race checks, whose [profile is flat](night-a1b3f8c.md). `lease_table_1` to `_3` are still 46% of the night.
`lease_table_1` had cost 6.7 ms per schedule after 16 minutes, and cost 8.7 ms from then on, as more workers joined it with cold caches. Eviction has become dearer: 4.2%, against 1.6%.

## A deadline, several teams and faults

The suite had 20,719 programs: the night's 50, 20,000 small GoogleTest cases, 652 cases of nng, Abseil and LevelDB, and 17 examples of faults, processes and seeded bugs. Its deadline was 14 minutes.
Three other teams each submitted four runs a minute, of about 45 core-seconds.

| Seconds | Fault |
|---|---|
| 90 to 810 | Ten workers share their core with four busy loops |
| 120 to 425 | The leader, a node of group 1 and 40 workers are cut off |
| 170, 255, 340 | 130 workers, a third of all, are destroyed |
| 200 | A host of group 0 is destroyed, with its member of etcd |
| 280 to 400 | Another node of group 1, which its majority needs, has 30 disk operations and 2 MiB per second |
| 490 to 580 | The first coordinator, which leads again, has 200 ms of delay and loses 20% of its packets |

| | Measured | Target |
|---|---|---|
| The report | after 14 min 2 s: 699,219,701 schedules, 20,708 programs complete, none blocked or diverged. The 11 others covered one switch and ran samples | |
| Equal to the night's | All fields but `statistics` of the 39 programs that completed, and the SHA-256 of the two listings that we compared | the same report |
| The small cases | submitted in 21 s on 8 cores, and complete 27 s later | |
| 147 short runs: median, slowest | 5.3 s, 9.1 s; none failed, and each team's reports were equal | 10 s, and 20 s in a fault |
| `status` of the large run, 205 calls: median, slowest | 1.0 s, **6.0 s**; 14 took over 2 s, and none failed. The slowest of a short run, in two teams' records, took 4.9 s | 2 s |
| Waiting for a range; repeated schedules | 3.7%; 0.23% | |
| Core time of those 39 programs, over the night's | 1.11 | |

**What breaks first is the latency of `status`.** All its slow calls came between 170 s and 475 s, when one coordinator of two cores held all 20,719 programs or the other was catching up, and the slowest while group 1's disk was slow. We did not separate those causes.
It is a known issue.

**The 10% for faults is not shown.** The workers were busy for about 93% of the core time that the losses, the partition and the short runs left. With the factor of 1.11, of which the ten slow workers explain up to 0.04, that is about 14% more than in the night.
It is an upper bound, since it includes the passes and probes that a deadline adds, and we ran no such suite without faults.

**A coordinator calls itself slow too readily.** Apart from the packet loss, that happened five times, once in the idle cluster 5 s after the night's seal. It then yields to the other one for 30 s, and no answer changed.
Its round trips to etcd were late; we did not find whether its own event loop or etcd's hosts delayed them.
