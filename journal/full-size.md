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
