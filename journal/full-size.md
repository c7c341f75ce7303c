# The system at full size

**The questions.**

1. What does `nightly.toml` cost on as many separate workers as can be had, from a pool and with two storage groups, and where does its time go?
   Each worker warms its own caches, so [the night on 300 workers](night-a1b3f8c.md) does not answer that.
2. What breaks first when a run with a deadline holds 20,000 small cases, upstream suites and the night's programs, three teams submit short runs beside it,
   and the faults of the design's target occur?

A rehearsal of the second run on 45 machines comes first, so that the large cluster does not wait for a faulty script or a fix.
