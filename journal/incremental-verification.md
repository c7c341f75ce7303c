# Incremental verification

## Problem

A run of 500 million records must seal within 60 s, answer status in 1 s and survive a coordinator
failover in 10 s. Streaming records costs 120 to 290 ns each, which extrapolates to 60 to 145
core-seconds and 6 GB of reads for every rebuild.

## Options

| Option | Assessment |
|---|---|
| Stream everything at the end | A serial tail, and no live status. Kept as the audit: the definition of coverage, and the method for listings and irregular programs. |
| Cache audits of key segments in the coordinator | Not built. The cache dies with the coordinator. |
| Trust the ranges and counts that workers claim | Not built. One off-by-one error in a worker would give a false "complete". |
| Storage nodes prove and summarize each chunk; the verifier combines summaries | Chosen. A chunk has its ancestors, so its range can be proven from it alone. |

Summaries must still show that all chunks describe one tree. A table of ancestor hashes would grow
with the records. Sums of record hashes per pass, and the ancestor hashes at chunk boundaries, grow
only with the chunks. With the boundary, cross-pass or overlap comparison removed, the property test
fails at seed 50, 20 and 26 of its 1,200.

## Wrong guesses

- A sealed incomplete report counts schedules stored only as ancestors, and summaries do not, so the
  count could fall after `resume`. Starting from the previous seal fixed only that case.
- The first paced load runs reached 300,000 to 617,000 of 550,000 offered records/s per phase and used
  27 cores. The generator slept once per record. With sleeps of 50 ms it offers 750,000/s, and all
  processes together use 15 cores.
- 736 million records looked like the hard case, and rebuild in 2.5 s. They were only 85,000 chunks. A
  real night is slower and has ten times as many. On 8 shared cores, a restart of both coordinators
  took 6.2 s late in a run of 354,000 chunks, and 21.9 s late in one of 798,000. Larger pages and tasks
  did not bring that below 10 s; their gain alone was not measured.

## Exact live counts

`status` could still be below an earlier `report` or listing of the running run.

| Option | Assessment |
|---|---|
| Omit ancestor-only schedules from reports too | Rejected. An acknowledged result would be missing, and listings would not be closed under ancestors. |
| Publish each reported count as a floor | Rejected. Every listing would write to etcd, which may be down. |
| Put the ancestors into the summaries | Rejected. It changes a stored format, and an early pass can consist mostly of ancestors. |
| Read the chunks that can hold an uncounted schedule | Chosen. A chunk that continues another has no new ancestor below its range, and has none in its range where the lower passes are covered. |

Two more ways to fall came to light. A diverged program's `status` reused an old audit; it now adds
the newer schedules outside the flagged subtrees. A listing could include chunks that the seal of a
stopping run omitted; it now confirms, as `report` does, that the run still explores.

`status` used to wait for the seal of a stopping run, which takes 26 s for 507 million records. Letting
each `status` invalidate a seal in progress could starve the seal. The leader instead publishes one
result between the stop and the seal's read.

## Rebuild time

A checkpoint looked necessary, but was not built. It would hold every chunk's extent, so it would still
be linear in the chunks and would be stored again and again. Its listing cursors would also be void
after any restart of a storage node. The time was in allocations and cache misses.

| Change | Result |
|---|---|
| Before | 21.9 s for 798,000 chunks, on 8 shared cores |
| The next page is requested before one is processed; 16-byte keys; a direct path for a chunk without overlap; one map entry per lease instead of per chunk | 6.6 to 7.8 s for 1 million chunks on 32 cores, but 8.4 s for 558,000 on a slower, saturated VM. The machines differ from the first row, and the four were not measured separately. |
| Pages are parsed off the loop into one buffer; flat hash tables with prefetching; storage nodes encode entries directly | Loop time per chunk from 5.0-7.8 to 2.5-3.2 microseconds, for 198,000 chunks on 2 shared cores. Under load on 32 cores, three alternating runs each: 98,000 chunks in 0.6-0.8 s instead of 0.8-1.0 s. The full-size figures in docs/contributors/verifier.md predate this change. |

In the first 1.6 s after a restart, most of a coordinator's CPU time goes to the TLS handshakes of 600 workers.

## Open

With 600 workers sending a chunk every 30 ms, over 200 times a night's rate, `status` timed out on a
32-core VM. The cause was not investigated.

## The ledger under synthetic load at 00f6191

These figures are synthetic: production workers with their own TLS connections compute the records of
a model program instead of running one. All processes share one 32-core AMD EPYC VM and one disk:
1,000 workers, 3 storage nodes, 2 coordinators and etcd. Each run has 50 programs of 40 threads. The
figures are from single runs of commit 00f6191.

```
scripts/build.sh heddle heddle-cc load_generator
bench/synthetic_load.py --rate 750000 --chunk-interval-ms 2000 --storage-fault --phase-seconds 12 --deadline 70s
```

| Phase | Seconds | Records/s | 99th percentile of acknowledgement |
|---|---|---|---|
| All nodes up | 12 | 747,000 | 24 ms |
| One node killed | 12 | 760,000 | 28 ms |
| It catches up | 3.8 | 782,000 | 20 ms |
| It has caught up | 12 | 757,000 | 18 ms |
| Whole run, with ramp-up and seal | 73.4 | 691,000 | 71 ms |

Without a rate limit (`--chunk-interval-ms 300 --phase-seconds 5 --deadline 40s`) the workers saturate
the cores. The ledger then takes 4.3 million records/s, with a 99th percentile of 1.3 s, and a storage
node uses at most 1,094 MiB.

## A synthetic night at 00f6191

The load is [synthetic](#the-ledger-under-synthetic-load-at-00f6191): 600 workers and 50 programs, at 40 to
55 times the record rate of a night. Memory and rebuild time grow with the number of chunks, and a
night of 600 workers for 3.2 hours is projected to have 860,000. Each column is one run on a 32-core
AMD EPYC VM at commit 00f6191, with the data directories (25 GB) on one disk.

```
bench/synthetic_load.py --workers 600 --threads 37 --rate 1800000 --chunk-interval-ms 60 \
  --failover-at 490000000 --phase-seconds 3
bench/synthetic_load.py --workers 600 --threads 38 --rate 2400000 --chunk-interval-ms 70 \
  --storage-fault --failover-at 380000000 --phase-seconds 5 --deadline 220s
```

| | Complete run | Stopped by its deadline |
|---|---|---|
| Records | 535,969,100 | 520,967,718 |
| Chunks | 875,042 | 627,912 |
| Last result to sealed report | 1.2 s | 12.8 s |
| `heddle status`, median | 0.10 s | 0.11 s |
| `heddle status`, maximum outside the injected faults | 0.19 s | 0.23 s |
| Coordinator killed, until status answers | 0.1 s | 0.2 s |
| The same, just after the other coordinator started | 4.2 s | 3.3 s |
| Both coordinators restarted, until status answers | 5.1 s | 4.3 s |
| A restarted coordinator reads the run | 3.9 to 4.3 s | 2.7 to 3.6 s |
| `heddle schedules` | 4.2 million lines/s | 4.1 million lines/s |
| Peak memory of a coordinator | 430 MiB | 610 MiB |
| Peak memory of a storage node | 519 MiB | 505 MiB |

One program of 40 threads, cancelled at 1,003,912,512 records, was sealed in 15.9 s on that machine. The leader used at most 1,805 MiB, and the slowest of 438 calls of
`heddle status` took 0.39 s. An empty storage node then caught up at 326 MiB/s. These are from one run of:

```
bench/synthetic_load.py --workers 28 --programs 1 --max-switches 3 --cancel-at 1000000000 --storage-fault
```
