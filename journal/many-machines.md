# Hundreds of separate machines

## The question

Do the ramp-up, the distribution of artifacts, failure detection and utilization hold on 600 to 1,000
separate small machines? The simulation says 97%, but it models neither the servers' CPU time nor
bandwidth, and its workers answer a command at once. On a real one-core machine the worker's event
loop competes with the test program, and 600 workers download 4 GB from three storage nodes at the
start of a run. A 32-core machine shows none of this: its network is the loopback device, and a dead
process there resets its connections instead of falling silent.

## The answer

They hold; [the night at 021bbac](night-021bbac.md) has the figures. We rehearsed on 8 and 100 workers, then grew one cluster
from 300 to 600, for about 280 core-hours in all. 1,000 workers ran only as processes on the 600
machines. With faults, 100 workers took 3.7% longer than the lost cores explain, and 600 took 2.4%.

## What only these runs showed

- **Start-up times differ sevenfold.** The executor of `hazard_pointer_1`, with its 200 MB heap,
  started in 0.3 s on some machines and in over 2 s on others. The planner used the minimum, so in the
  tail of the 300-worker run it gave short ranges to cold slots, and four of them held the run for
  1.2 s while the others idled. It now uses the upper quartile, and a cold slot needs a range of four
  start-ups. The later runs did not end on a cold slot. The simulation had a factor of two.
- **The storage nodes are busier than the coordinators**, at every size. We had expected the reverse,
  from synthetic workers on a saturated machine.
- **A partition costs more than its lease timeout in a short run.** Workers that are cut off finish
  their ranges and then idle: about 45 of the 60 did so within the minute. In a run of hours, ranges are
  longer than that.
- **A download can starve a ledger read.** While 1,000 workers fetched 6 GB from two storage nodes, one
  coordinator's listing timed out, and it gave up its partitions for 3 s. Nothing was lost, and we left
  it so. Storage nodes serve reads in order of arrival.
- Sealing the deadline-stopped run of 50 programs took 8 s; a complete run took 0.2 to 0.4 s.

## Changes made beforehand

These came from arithmetic, and their gains were not measured one by one on many machines.

- A read was repeated at the next storage node after 250 ms. When all workers download at once, every
  read takes longer, which would have tripled the load. The delay now grows for a slow node.
- Five sixths of a program's files are libc and the other system libraries. A worker now copies its own
  into the artifact cache, where they are found by hash if the program has the same.
- Workers connect to the storage nodes when they start, not at the first download.
