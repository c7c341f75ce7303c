# The whole night on many machines

**Questions that 32 cores cannot answer.**

1. Do separate caches on one-core machines keep the speed over whole trees, or only over the short samples that the
   profiles take?
2. Do 1,000 machines still give throughput in proportion, now that most schedules cost under a millisecond?

[The night at 021bbac](night-021bbac.md) has the figures. The answer to both is no, for the programs that matter.

## The projection was wrong

A rehearsal on 50 workers gave 77 core-hours for the forty cheap programs; they took 66. For the other ten, profiles of two
minutes gave 262 core-hours, while the rehearsal's cold first passes gave 956. The profiles were believed, for a projection of 34 minutes.
So was the guess that the coordinator's estimate of 1.5 hours came from cold probes. After 12 minutes the measured costs
showed 597 core-hours left, so the coordinator had been about right.

`log_append_5` cost 65 core-ms against 14.5 in its profile. A profile starts at a fixed fraction of the root's children, but most
schedules lie below the early ones, where a new order changes the longest suffix. Samples should be uniform over schedules.

Two changes were made while the night ran: the cluster grew to 1,000 nodes, and the coordinators got
[chains](subtree-chains.md). The night is thus no measurement of one configuration, and no comparison of 600 with 1,000 workers.

## Storage saturates first

At 1.1M schedules per second, 85% of the samples in a storage node's own code were in the decoding of switch points. It set one
bit at a time, and cleared a whole structure for each span of deviations. In a microbenchmark, with three alternating runs:

| Indexes per span of deviations | Before, ns per span | With masks | Also assigning single fields |
|---|---|---|---|
| 1 | 17.5 to 24.0 | 16.2 to 19.0 | 14.2 to 15.6 |
| 8 | 25.0 to 32.0 | 18.2 to 19.4 | 14.3 to 15.5 |
| 40 | 52.5 to 59.5 | 17.8 to 18.9 | 14.1 to 15.4 |

The slow daytime runs coincided with such periods. Catalog records and all runs' chunks waited in one queue for validation. With a queue
per run, a simulated write behind 200 chunks of another run waits for fewer than 50 instead of all.

One run's overload reached the others in three more ways:

| Shared resource | Change | Simulated, before and after |
|---|---|---|
| A node's limit on queued bytes | A run may queue only as much as remains free | Another run's write was refused 9 times, then never |
| A refresh wrote partly stored chunks back through the full queue. `status` waited for it, and a failure made the coordinator ineligible | It lists the third node, and skips what a majority lacks | Up to 8.4 s, then under 0.5 s |
| A worker's concurrent uploads | A limit per run | Not measured |

Ignoring a refused write-back was rejected: the chunk may be on the node that was not listed, and an earlier answer may have counted it.

## Memory

One worker had 242 MiB available while its test process had a resident size of 2.3 GiB, within its budget of two thirds of the machine.
A retained executor and its successor each have that whole budget, and the retained one was released only below 192 MiB. That fits
the figure, but the case was not reproduced. The limit is now at least 512 MiB, and the spool holds 64 MiB in memory instead of 256.

## Open

- With one storage node down and the others overloaded, a refresh of the overloading run still waits for its write-backs.
- A worker with no acknowledged chunk for 10 s reports a fault and gets no work, also if the cause is one run's overload.
- Two of the 1,000 machines were lost at about minute 36, for an unknown cause.
