# Where the time goes: the night at a1b3f8c

**The questions.** The [benchmark](night-benchmark.md) predicts 161 core-hours, against the 477 of [e407710](night-e407710.md), but it is not calibrated.
Does a whole night on separate one-core workers stay within 190 core-hours, and where does its time go now? 32 cores would need five hours, and their
executors share a cache. The cost depends on the number of workers, since each one warms its own caches, so the cluster has 300 from a pool:
enough for a night of about half an hour, and few enough to start quickly.

## Result

One run of `examples/nightly.toml` with default settings and no faults. The workers were AMD EPYC of family 25 with 4 GiB, a generation older than those of e407710's night.
One storage group had three hosts of four cores, and two coordinators had two cores each. Traffic went through tunnels on the same cores.

| | a1b3f8c | e407710 |
|---|---|---|
| Workers | 300 | 494 |
| Result | complete: **836,297,945 schedules in 38 min 58 s**; no bug, divergence or repeated schedule; 11.5 bytes each | 836,239,707 in 61 min 8 s |
| Workers' busy time | **192.0 core-hours**, of which 182.7 are CPU time. It now includes the leak check and the checks of workers | 477 |
| Over the limit of 95 core-hours | 2.02 | 5.0 |
| First range started: half of the workers, 90%, the last | 0.3 s, 0.4 s, 2.4 s | 2.7 s, 3.5 s, 4.4 s |
| Last range ended | 2,328 s, 2,329 s, 2,330 s: a long tail of 0.8 s | 0.9 s |
| From the last range to the report | 8 s | 16 s |
| Why the last were last | They ran `lease_table_1`; none was slow or waited more than 2% | the same |
| `status`, 739 calls: median, slowest 1%, slowest | 0.16 s, 0.72 s, 2.6 s; none failed | 0.13 s, 0.5 s; one failed |
| A storage node; a coordinator | 0.55 to 0.68 cores, 440 MiB and 9.2 GiB of disk; 0.44 to 0.53 cores and 420 MiB | |

**The target of 190 is missed by 1%.** The limit is that of the earlier study, each distinct segment once at native speed on the faster processors; it was not measured again.

| Activity, from `report --timing` | Share |
|---|---|
| Cache hits, steps and race checks | 55.7% |
| Code whose inputs are new | 27.4% |
| Recording it | 5.3% |
| Off the CPU: 1.9 points are stolen by the host, and 1.9 go to the machines' memory monitor `kdamond` | 5.1% |
| Building and encoding records | 2.3% |
| Replays in fresh processes | 1.8% |
| Sharing and evicting segments | 1.6% |
| Waiting for a range | 0.7% |
| Waiting for storage | 0.0% |

That table summed to 189.3 of the workers' 194.2 hours, which first suggested 187.9 busy ones. The verifier had dropped the timing of each check of a worker, and with it the slot's time since
its previous chunk. That is fixed. `perf` ran on 60 workers at 29 Hz throughout, and on 120 others at 299 Hz for 15 s.

| Programs | Core-ms per schedule | Predicted | Core-hours | At e407710 |
|---|---|---|---|---|
| `log_append_1` to `_5` | 1.9, 1.1, 0.9, 1.0, 1.2 | 1.6, 0.8, 0.7, 0.9, 1.7 | 26 | 170 |
| `lease_table_1` to `_5` | 10.7, 8.9, 5.2, 1.6, 1.4 | 6.9, 5.6, 3.5, 1.5, 1.1 | 103 | 244 |
| The other forty | 0.05 to 1.35 | | 63; predicted 64 | 64 |

**The benchmark's calibration.** The night cost 1.19 times the prediction. Relative to that factor, six of the ten costly programs are within 11%, `lease_table_1` to `_3` cost 24 to 33% more,
and `log_append_5` 43% less. So the aim of 30% for every ratio is missed for three programs.

**What stands in the way.** The machines computed, so each must get less to do.

- Three programs, `lease_table_1` to `_3`, are half of the night. Translated code is 37% of their samples, and the runtime's own code about 55%.
- `lease_table_1` rose from 9 ms per schedule at minute 25 to 14.7 in the last minute, which cost 6 core-hours. The likely cause is that late chains are short and start cold:
  a worker's first range of that program cost 13.1 ms per schedule, and its thirteenth and later ones 10.2. That part would grow with the number of workers.
- The forty cheap programs have not gained, apart from the slower processors. Their profile is flat: no function has over 3% of the samples.

The cluster cost 238 core-hours, of which 27 were its start.
