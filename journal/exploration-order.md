# Exploring by prefix length

## Problem

Passes went by preemption count alone. With 16 threads the first pass has 10^15 schedules, so no
preemption was ever tried: a default run of a 12-thread test explored 36 million schedules and missed
a bug that `--max-switches 1` finds among 436.

## Options

| Option | Assessment |
|---|---|
| Default to `max_switches = 2` | Rejected. It changes what "complete" means for every small test. |
| Breadth-first search from the stored records | Not built. It repeats nothing, but workers would read the ledger, and a range would no longer be provable from its own chunk. |
| Chunks that hold a band of lengths | Not built. Two coordinators, or two generations, would have to agree on the bands, or a schedule counts twice. A wrong plan must cost only time. |
| Iterative deepening with the existing chunks | Chosen. A chunk already has a `max_switches`, and a pass with a lower one is just more work. |

Only the passes at the program's own limit complete it, so the proof of "complete" is the old one.
Summaries gained a count and a digest per length. They give exact live counts without reading chunks,
and compare each deepening pass with the sweep. That replaced the digest for the next pass, which
assumed one length limit. `resume --max-switches` needs nothing more: the old sweep becomes deepening.

## Who decides, and from what

Coordinators that decide separately can wait for each other forever, each having covered its own
partitions of a different pass. The leader therefore decides, and the others read the decision from
the slots' reports. The metadata store is not needed for it.

The decision must come within the first second, but probes take 0.3 s of a slot and cost a cold
schedule each. The first estimate is thus a prediction from the root's switch points. We expected it to
be too high for small trees, and it is about 3 times too low for 3 threads of 4 operations. That errs toward
the sweep. It also removed the first estimated finish of "1 s", which came from the leases alone.

A length is worth its passes only if the sweep would reach it late. The sweep finishes length 1 with
its pass of one preemption, so the 2% limit is measured against that part of the tree, not the whole.

Passes within one length overlap, and a lower one takes slots back for pieces of 2 s. Between lengths
that would delay a length by up to 4 s on a large machine, so they are strictly ordered, with pieces of 0.25 s.

## Deadlines

Shares in proportion to the remaining work make all programs finish together, so a deadline that is
slightly too short leaves all of them incomplete. Strict shortest-first order completes the most, but
starts every program's executor on every core. The planner runs the shortest programs that fit 80% of
the time together, and ranks the others behind them.

In the simulation, 45 feasible programs complete beside 5 oversized ones in 1.3 times their own time,
on 2 and on 64 cores. With six programs of 25 core-seconds and 96 core-seconds of time, three fit.
One early run completed three, but that was luck: seeds 0 to 3 now all miss it. Letting a waiting program
displace a running one only if it is half as long reached three on one seed, and probing after a sixteenth
of the deadline as well on two. Neither is in the product.

A trace of that suite showed the weak point: the leases' estimates of one program moved between
0 and 51 core-seconds, and no probe corrected them, because a program that seemed to end before the
deadline was never probed. Now only one that seems to end in a quarter of that time is exempt.
