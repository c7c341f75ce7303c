# Ten million records per second

**The question.** Do four storage groups on separate machines store 10M records per second for five minutes, with an exact count, and does `status`
still answer within 2 s? One machine cannot say: the generators alone need about 60 cores. By the rates per core on one machine, the smallest cluster that can
has 2 coordinators and 12 storage nodes of 4 cores, and 9 hosts of 8 cores for the generators.

## Result

One run at d5a5d15, with `bench/start_load_host.sh` and `bench/synthetic_load.py --cluster`. The VMs' traffic went through tunnels on their own cores, with a round trip of 2 ms.
72 synthetic workers offered 12M records per second, so this shows that the target is met, and not where the limit is.

| | |
|---|---|
| Records | 4,149,145,070 in 354.9 s, complete, none repeated |
| Rate of verified records, in 34 intervals of 10 s after the first | 11.4 to 12.1M per second |
| Exactness | All 70 equal programs have 59,273,501 schedules, and `heddle schedules` lists as many for one |
| `status`, 36 calls | 0.10 to 0.25 s |
| A write's acknowledgement, per generator | median 43 to 51 ms, 99th percentile 101 to 125 ms, slowest 1.6 s |
| A storage node | 1.3 to 2.0 of 4 cores, at most 353 MiB, 10.3 GiB stored, 1.02 bytes written per stored byte |
| A coordinator | 0.15 cores, 200 MiB |

Each coordinator verifies every run, but from chunk summaries, so dividing that work is not needed at this rate.

## Faults under that load

A second run of the same programs had a deadline of 200 s.

| Fault | Rate | `status` | Other |
|---|---|---|---|
| 20% of the leader's packets lost for 70 s | 10.0 to 13.3M per second | at most 0.94 s in 20 calls | 44 tiny runs took 0.7 to 3.7 s |
| A drain of one group, with about 13 GiB per node | 10.1 to 13.2M per second | at most 0.77 s | It took 202 s. The first run's count and one program's listing were unchanged. |

Two things were worse than expected. The incomplete run of 2.3 billion records took 73 s to seal, during the drain, since its audit reads every record. And during that audit both coordinators
logged that they were slow and would yield, as one had during the packet loss. The other groups ended with 3 to 7% of their disks free; nothing warned before the drain that it would be close.

The cluster cost 28 core-hours.

## With the release's storage code

**The question.** Since d5a5d15, the storage nodes check teams and the chunk format has changed. Does the rate still hold? The same cluster answers it.

One run at 0e1525ba stored the same 4,149,145,070 records in 355.2 s, complete and with none repeated. The rate was 11.5 to 12.0M per second in the 34 intervals after the first, all counts and the listing agreed,
and `status` took 0.08 to 0.25 s. We did not repeat the faults. The cluster cost 17 core-hours.
