# Where the time goes: the night at a1b3f8c

**The questions.** The [benchmark](night-benchmark.md) predicts 161 core-hours, against the 477 of [e407710](night-e407710.md), but it is not calibrated.
Does a whole night on separate one-core workers stay within 190 core-hours, and where does its time go now? 32 cores would need five hours, and their
executors share a cache. The cost depends on the number of workers, since each one warms its own caches, so the cluster has 300 from a pool:
enough for a night of about half an hour, and few enough to start quickly.
