# Where idle core time goes

## Problem

On 32 cores `examples/bench.toml` reached 94.5 to 94.8% utilization, and the 2 s run of `failover` 41%.
We logged the end and the duration of each range (`range finished` in a worker's log) and rebuilt every
slot's timeline. On a host that ran the suite in 24.8 s, at 93.3%:

| Loss | Share of the core time |
|---|---|
| The client loads and uploads the programs | 1.2% |
| Downloads and changes of program | 0.9% |
| Waiting for a range | 1.0% |
| The tail and the seal | 1.5% |
| Thread switches between slices, and the estimator | 0.7% |
| Ancestor replays, by count | 1.4% |

## Changes

| Cause | Change | Its own gain |
|---|---|---|
| Most slots got a range only after the first executor had started, and then started their own | An idle slot runs the root after 30 ms | One start-up per ramp-up |
| At a change of pass, slots idled for up to 0.8 s. A heartbeat to one coordinator could contain a new estimate, and the worker then believed that all had it | Only the end of a slice marks an estimate as announced | These stalls were 1.4% of `log_append` on 8 workers |
| Ranges below six schedules were not split, and a schedule with cache misses takes 50 ms | The limit is 1.5 schedules per tree level | Not measured alone |
| A slice lasted 20 ms | It grows from 5 to 200 ms | Not measured alone |
| Free slots went to programs that were about to finish | Those come last | Not measured alone |

Together, in three alternating runs: the suite went to 95.3 to 95.7% (40.5 to 42.0 s before; 39.4, 40.0
and, on a busy host, 45.2 s after), and `failover` from 1.8 to 1.9 s to 1.4 to 1.5 s.

Then the shared segment cache cut the suite to about 10 s. Its second of loss is now
11%. For 95% it would have to be half a second, and the submission (0.3 s), the seal and exit (0.15 s)
and the ancestor replays (0.15 s) alone exceed that. What remains besides: a change of program waits
55 ms for the old executor to end, a grant takes 9 ms on saturated cores, and when one of the last two
programs ends, its slots start the other.

The first version of the second change never marked an estimate as announced. It passed every test, and
doubled the heartbeats of 1,000 simulated workers. A test now counts them.

## A third attempt at 95%

Temporary log lines gave each slot's state over time. Milliseconds per slot, in three runs of 11.1 to
11.3 s at 88.6 to 91.6%:

| Loss | Before | After the changes that stayed (two runs of 9.5 s on another host) |
|---|---|---|
| Process start, loading, upload and submission | 184 to 399 | 180 to 210 |
| Downloads | 55 to 124 | 61 to 65 |
| Waiting for the old executor to end | 27 to 82 | 0 to 1 |
| Waiting for a range | 147 to 196 | 151 to 184 |
| The estimator | 21 to 30 | 23 to 27 |
| After the slot's last range | 256 to 275 | 272 to 455 |

| Change | Result |
|---|---|
| Free the old executor in the background. Slots that leave a shared cache together waited for each other, up to 200 ms | Kept. The freeing still uses CPU time beside the next program |
| Do not count the root's cached record as an ancestor replay | Kept, since nothing runs: 5,620 to 5,250 replays |
| Keep idle executors until the seal, which their exits delayed by 100 ms | Dropped. The seal took 25 ms, and the client's own exit then took 100 ms, since it frees memory too |
| Keep them for 300 ms after the last range | Dropped. Four alternating runs on a busy host gave 92.0 to 93.6% against 90.5 to 93.4%, and no shorter wall time |
| 32 concurrent uploads instead of 8; split ranges of 2 schedules; warm up after 5 ms instead of 30 | Dropped. Together 89.6 and 90.1%, against 89.1 and 90.9% |

In three alternating runs of 14 to 15 s, the kept changes gave 93.9 to 94.1% against 92.6 to 93.7%.

The tail is a few schedules long: the last keys have the earliest switches, so nothing of them is memoized
and each takes 100 ms, and a sampled replay takes 165 ms. With 1.5% of ancestor replays, 95% of a 10 s run
leaves 350 ms for all rows above. We found no design for that. Runs of two minutes reach 98%.

Huge pages for the host allocator were also tried, since the kernel takes a tenth of the CPU time. On a sample
of `log_append_1` they gave 10.3 and 11.5 ms per schedule against 7.7 and 8.7, on a loaded machine.

## Locality

We suspected placement of tripling the cost of `log_append`, which took 259 CPU-seconds on 8 workers and
over 700 on 32. Most of that gap depends on the host. On one host it took 244 on 8 workers and 407
on 32; in the suite it took 325 there and 790 on another, while `lease_table` took 330 on both. The
root has only about 250 children, so 32 slots get few neighbours each however they are split. We did
not build range affinity; sharing the cache brought it to 128.
