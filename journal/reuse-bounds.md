# What more reuse could gain

## Problem

With [predictions](predicted-schedules.md), the replication tests had a ratio of about 6, against a target of 30. The plan was to let the scheduler
skip steps, by reusing bursts or by stopping at a known state. The profile contradicted that: predictions, which are all scheduler,
took 0 to 8% of six replication tests. The time was in the schedules that are not equivalent to an earlier one.
Only LevelDB (42%), NuRaft (49%) and the queue (33%) are bound by the scheduler.

## The probe

`experiments/reuse/parent_probe.patch` executes every schedule and attributes its time. Each row is one cold process for 10 s on a loaded
2-core machine, so the shares of misses are higher than in a long run. With one switch, the reference is one of the last 50 schedules.

| Program | Hits that the parent has too, ms | Other hits, ms | Misses, ms | After the last other segment, ms |
|---|---|---|---|---|
| `chain_replication` | 9.4 | 0.6 | 0.4 | 6.9 |
| `snapshot_transfer` | 3.7 | 0.2 | 0.6 | 1.3 |
| `raft_log` | 1.8 | 0.2 | 1.3 | 0.8 |
| `read_repair` | 2.5 | 0.5 | 4.5 | 0.5 |
| `group_commit` | 2.4 | 1.4 | 6.8 | 0.3 |
| `crdt_merge` | 1.1 | 0.7 | 10.0 | 0.8 |
| `shard_rebalancing` | 2.3 | 0.9 | 10.6 | 1.4 |
| `block_cache` | 4.3 | 2.9 | 1.0 | 0.1 |
| `async_logger` | 10.4 | 3.5 | 0.8 | 1.0 |
| LMDB | 55 | 10 | 13 | 9.8 |

The last column leaves out schedules that have only the parent's segments, since most of those are predicted.

## Options

| Option | Result |
|---|---|
| Stop once the rest equals the parent's | The last column is its upper bound: two thirds of `chain_replication`, at most 30% of the others, and 10% or less of the four replication tests that misses dominate. Not built. |
| Skip each of the parent's segments whose inputs are unchanged | The first column is its upper bound. It needs a second race check, over the parent's dependencies, and does nothing for misses. Estimated at 1.5 to 2.3 times for the first three rows. Not built. |
| Merge bursts into one cache entry | Merged images would differ after each perturbation, so matching by writers would fail on the large tables. It suits only small steps, as in `async_logger`, where lookups, comparisons and writes are 29% of the time. Not built. |
| Store all of a thread's own heap lines as lazy images | Built: 0.92 to 1.06 of the cost on four programs. Rejected. |
| An allocator whose addresses do not depend on the order of frees | Built; see below. Rejected. |
| Compare conflicts only when a certificate is used | Kept; see below. |

## The allocator

Most of the misses' time is in segments that repeat an earlier one's number of accesses at other addresses: 89% in `raft_log`, 88% in
`read_repair`, 63% in `group_commit`, 49% in `shard_rebalancing` and 28% in `crdt_merge`. Last-in-first-out free lists keep every perturbation
forever. These are the executed shares of the program, in percent, over the same schedules and without reuse deviations:

| Allocator | `raft_log` | `read_repair` | `group_commit` | `crdt_merge` | `shard_rebalancing` |
|---|---|---|---|---|---|
| Last in, first out | 0.16 | 1.26 | 4.12 | 2.05 | 2.04 |
| Lowest address of the size class; no reuse of other threads' blocks | 0.06 | 0.49 | 3.66 | 1.88 | 2.04 |
| The same per call depth | 0.06 | 0.40 | 3.57 | 1.96 | 2.01 |
| The same, reusing only temporary blocks | 0.05 | 0.15 | 3.91 | 1.96 | 2.03 |

The guess that addresses explain the slowest programs was wrong: their containers really are filled in another order. The gain is in two programs
that are fast already, and the price is that a block that one thread allocates and another frees no longer returns by default, which would hide ABA bugs. That loss was reasoned, not tested.

A schedule of `crdt_merge` or `shard_rebalancing` executes 2 to 3% of the program anew. A ratio of 30 would need that work at native speed.

## Lazy comparison of conflicts

Each executed schedule listed its unordered conflicts, line by line, for its certificate. The policy took that for a quarter of the walk.
In `chain_replication` it doubled the cost of a hit, so that 42% of predicted schedules were a net loss: 12.7 ms against 10.8.

A certificate now only refers to its segments. A prediction that reaches it compares the steps that it has swapped, usually a few against a few hundred.
The predicted shares are unchanged. Two small changes were measured with it: a binary search of the race filter's large segments, and
incremental lists of tracked writes. Both builds ran at once on one core, over the same schedules:

| Program | Before, ms | After, ms |
|---|---|---|
| `chain_replication` | 12.0 | 9.5 |
| `snapshot_transfer` | 3.99 | 3.28 |
| `async_logger` | 29.7 | 26.8 |

The first version rejected a prediction if a swapped segment had been evicted. With a tiny cache, only 3 of 46 generated programs
then had any prediction, so an evicted segment now leaves its footprint.

Prefetching the outlines and summaries of the next two segments, measured alone in the same way, saved 3% on LevelDB, 7% on NuRaft and 6% on the queue.

## Real runs

Runs of 40 s on 32 cores cost far more than one process's profile: `raft_log` 17.7 ms against 3, and `group_commit` 57 against 10 to 18.
Their cause was not profiled. These trees do not fit the deadline, so they start with the passes of one switch and of few preemptions, whose
schedules are probably the least alike. `snapshot_transfer` and `hinted_handoff` got further, and the latter's rate rose from 7,000 to 26,000 per second.
