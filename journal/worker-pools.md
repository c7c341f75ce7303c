# Worker pools

Each worker had an entry in the cluster file and a key of its own. 1,000 keys nearly filled a Kubernetes Secret, a blocked schedule waited ten minutes for
workers that would never return, and a stopped worker lost up to 8 s of results per core.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| The ID | New at each start, with the host's name | Stored in the directory: machines from one image would share it, and two workers with one name replace each other's state at every heartbeat. Only a part of it is stored, under which a drain is recorded, so clones of one directory share no more than that |
| The directory | The first unlocked one of `DIR/HOST/N` | A temporary one: SIGKILL leaks it, and its successor loses the cache and the spool |
| The list of pools | A file per pool beside the certificates | The cluster file, which every node would need anew. The certificates themselves, which an interrupted rotation discards |
| A silent worker | Hidden after 15 s, but its expired leases stay deferred for 10 minutes | Erased at once: after a partition of five minutes, all that it had computed would have been repeated |
| The end of the process | `_Exit`, with the node's objects leaked | Destructors: the event loop waits for its blocking tasks, and one may be stuck on the disk |

Slurm and systemd send SIGTERM to the test processes too, and the worker now outlives them. I feared a false `crash`. The runtime has no handler for that signal, so the executor
sees a lost process, as after SIGKILL. A test sends the signal to the whole tree.

## Replacing a third of a pool

After 20 s a third of the workers leave, and as many start 10 s later, so the lost cores explain 3.3 s. The excess is relative to the undisturbed time plus that.

**Simulation** (`measure_wall_time_ms` in `pool_test.cpp`; one seed; programs of 2,322 schedules of 100 ms):

| Workers | Programs | Undisturbed | SIGTERM | SIGKILL |
|---|---|---|---|---|
| 30 | 8 | 70.6 s | 74.4 s, +0.6% | 76.2 s, +3.1% |
| 150 | 40 | 71.6 s | 75.0 s, +0.1% | 77.0 s, +2.7% |
| 600 | 160 | 71.9 s | 75.3 s, +0.1% | 77.3 s, +2.8% |
| 30 | 40 | 354.5 s | 358.0 s, +0.1% | 359.2 s, +0.4% |

**Local processes** (30 synthetic workers of `load_generator` at 5 ms per schedule, 40 programs, three pairs of runs on a loaded machine): 74.4 to 74.7 s undisturbed and 78.7 to 79.0 s with SIGKILL,
**+0.8 to +1.5%**. Those workers had names, not a pool. Three real workers of a pool ended 0.1 s after SIGTERM while they ran `replication.toml`.

Neither model has caches. A real new worker starts cold, which these figures omit.

**Real workers.** `bench/pool_replacement.py` ran five copies of `examples/bench.toml`, 3,081,325 schedules, on two clusters of 12 workers at once, on 32 cores. In one, four workers got SIGKILL after 10 s, and four with empty directories started 5 s later.
The undisturbed and the disturbed run took 59.8 and 59.4 s, and 56.5 and 57.0 s: **no excess**, within a noise of about 3%. A third pair exceeded its limit of 70 s while the host withheld 245 CPU-seconds.
These programs are small, so their caches matter less than a night's. A run of 2 s took 4 s longer, since the lost leases must expire.
