# Distributing a skewed tree

## Problem

A schedule tree is unknown until it is explored, and its subtrees differ by many orders of magnitude.
In the synthetic `skewed` workload the root has 12 children: one subtree has 11,402,146 schedules
and the others have 2 to 51. A thousand workers must stay busy on it through the ramp-up, two changes
of pass and the tail.

## Options

All figures are simulated, by `experiments/distribution` with seed 0; its README has the model.
Only splitting stores and verifies its results. The alternatives are idealized, which favours them.

| Strategy | 32 workers, 0.37M schedules | 1,000 workers, 11.4M schedules | Calls at 1,000 workers | Central state |
|---|---|---|---|---|
| Static split at the root's children | 4.2% | 0.1% | 30 | none |
| Central queue, one prefix per call | 95.4% | 33.3% | 11,402,364 | 8.1M prefixes |
| Central queue, up to 32 per call | 99.3% | 99.2% | 362,156 | 8.1M prefixes |
| Stealing from random peers | 96.0% | 92.7% | 375,450 | none |
| Splitting by coordinators | 98.2% | 97.0% | 365,456 per coordinator | one range per slot |

The queue's 33% follows from an assumed 50 µs of server time per call.

We expected splitting to win outright. It does not: the batched queue is two points better, because
it replays no ancestors and its tail is one batch long. We still chose splitting:

- The queue holds 70% of the tree at its peak, because lower passes go first. That is 350M prefixes
  for a 500M night, which a failover must rebuild from the records.
- The model charges nothing for locality. Snapshots need neighbours in key order, and a worker can
  compare a child's trace only with an ancestor that it ran.

Stealing halves one range per successful probe, so its ramp-up takes ten executor starts in a row,
and in the tail most probes hit nearly empty ranges. It also needs connections between workers, and
still needs a coordinator for fair share and lost ranges.

## Who chooses the split key

The starting design had workers propose keys in heartbeats and the coordinator cut at one of them.
A proposal is up to a second old, and a memoized schedule can take 34 µs, so the worker may be far
past it. Now the coordinator asks for N pieces, and the worker cuts. That adds one round trip, and
no fault-free run above stored a schedule twice. N-way cuts make the ramp-up two or three levels
deep: all 1,000 executors had started 2 to 3 s after the submission.

## Heartbeats go to every coordinator

If a worker talks only to the owner of its range, fair share needs a second protocol between
coordinators, and a successor starts with no knowledge of the leases. With the whole state in every
heartbeat to every coordinator, failover is a change of one predicate, and takes the 3 s of the
metadata lease. The price is that more coordinators spread the grants and add availability, but do
not lower the heartbeat load. Deferring the heartbeat after an acknowledgement while the worker is
busy lowered the peak from 12,164 to 10,822 calls per second, less than the fifth that we expected.

We later profiled a coordinator. With 1,000 simulated workers, scheduling rounds took 40% of a core:
each is linear in the workers, and any heartbeat started one while a slot was idle. With 32 real
workers, gRPC and the kernel's thread wake-ups took over 60% of the process, and our code 12%. So we
limited both rates instead of sharding:

- A heartbeat that only renews the long poll starts no round, and rounds are 2.5 times further apart.
  The whole simulation of `skewed-small` went from 18.8 to 8.6 CPU-seconds, with longer slices too.
- The shortest piece is 1 ms per busy slot instead of 0.25 ms per slot. The simulated peak fell from
  10,822 to 8,438 heartbeats per second.
- The price, where CPU time is free, is a longer tail: `skewed` on 1,000 workers fell from 97.0% to 95.4%.
- Abseil's lock order check is off. We did not measure that alone.

We considered sending urgent heartbeats only to the owner of the lease's partition, and did not build
it. All coordinators plan for all partitions so that their plans agree. With views a second apart, each
can leave an idle slot to the other. Planning for one's own partitions alone avoids that, but splits
short ranges while another partition has long ones, and under skew one partition has all the load
anyway. On 600 real machines a coordinator used 0.35 cores, so the design is far from its limit there.

Heartbeats carry no acknowledged cursor, since the ledger's coverage is the same information,
verified. Expired ranges are reassigned last, but not from the far end: by then the pass is in its
tail, where every range is cut into many pieces at once.

## What failed

- Ownership followed the metadata lease alone. A coordinator whose responses were lost still heard
  heartbeats and kept its partitions, and the run never ended. Workers now report a failing link.
- A 32-schedule run started a second executor for pass 1 just before pass 0 ended. A cold slot now
  yields to a warm one that is about to finish.
- The three-workers rule had four defects. Only exceptions counted as attempts, so a program that the
  runtime refuses was retried forever. The quorum shrank to the workers heard in the last minute, so
  one worker's failure could end a run after a pause of the coordinator. Adjacent blocked subtrees
  merged into a range that no single attempt covered. And coordinators other than the leader counted
  passes with blocked ranges against their limit of open passes, and never opened the fourth.
- Two runs that both needed one particular worker took it from each other every 250 ms, faster than
  its executor started. A slot now cannot be moved while it seeks to its first key.
