# Timing figures from the product

**Problem.** The table of [the night at e407710](night-e407710.md) needed `perf` on 98 workers, and scripts that sampled each
machine. A user with a slow night had only each program's CPU time.

| Source of the figures | Why not, or why |
|---|---|
| The workers' metrics | They are per process and not per run, and they end with the worker |
| Heartbeats, summed by the leader | A new leader loses the sums, and a sealed run would need a second write path |
| **Chunks** | They are already replicated, summarized and sealed, and `resume` continues them |

Each chunk carries all of its slot's time since the previous chunk, so the waiting is in it too. The time after a core's last chunk
is in none; the tail follows from the end times instead. The price is the worker's name and about 30 bytes per chunk.

The executor's parts are its tick counters, scaled to the process's CPU time, so that time without a CPU is one activity of its own
and does not inflate the others.

The verifier keeps at most 128 intervals, whose width doubles, and one entry per core. Per-program series were left out, since a run
may have 100,000 programs.

Times are on the workers' clocks. Times relative to the run's start, as a coordinator sends it, would survive a wrong clock, but
need a field in every grant. No verdict depends on them.
