# Short runs beside a night

## Problem

A new run took every slot that it could keep busy, up to half of the cluster. Each slot lost its executor and
its position, and came back to whichever program had the fewest slots.

## Choice

| Option | Result |
|---|---|
| Size a run by its estimate alone | Not built. The first schedules run on cold caches, so the estimate can be many times too high |
| Bound the estimate by the core time already used | Chosen. The slot count grows exponentially while the work lasts |
| Suspend the night's lease on the worker | Not built. Every rule about busy slots and the tail would need a case for it |
| End the lease, retain the executor, and prefer the same worker for the next range | Chosen. It needs no protocol change, and losing that state only costs time |

The figures are **simulated** (`tests/unit/coordinator/peak_load_test.cpp`), from one seed: four successive runs of 60
core-seconds, then one during which the leader is killed. The simulation has no caches, so the count of executors stands
for the cost of cold starts. The changes were not measured one by one.

| | 60 workers before | after | 600 workers before | after |
|---|---|---|---|---|
| Wait | 4.4 to 4.6 s | 4.9 to 5.2 s | 4.9 to 6.0 s | 5.2 to 6.2 s |
| Wait with a killed leader | 5.7 s | 6.7 s | 6.0 s | 8.1 s |
| Workers that the four runs used | 40 | 30 | 184 | 29 |
| Executors that the night started meanwhile | 120 | 0 | 184 | 3 |
| The night's lost slot time, over the runs' core time | 1.03 | 1.02 | 1.17 | 1.21 |

The first version sent a slot back only if its program had unmet demand. The demand is briefly low while the size of a
range is unknown, so some slots went to other programs. Much remaining work now suffices. We did not find the cause of
the last 3 starts.

A client waited 5 s for a paused coordinator, in every command. It now asks the next one too after 0.5 s.

## The cap on a program's weight

A fifth of the night's programs cost 20 times as much as the others, so we expected the cap of four times the median to
be costly. A **model** drove `place_slots` with 50 such programs. A moved slot started at a quarter of its speed and
recovered with a time constant of 60 s, and estimates were up to 20 times too high for the first 20 s. Means of three seeds:

| Cap | 600 slots | 1,000 slots |
|---|---|---|
| 4 | 1,954 s | 1,213 s |
| 32 | 1,936 s | 1,195 s |
| None | 1,931 s | 1,192 s |

We kept 4: the gain is 1 to 2%, and the cap limits the harm of a wrong extrapolation. With any cap a slot starts about
three executors, because it moves on whenever its program ends.

## The worker's cost per record

A temporary benchmark passed synthetic results through the socket, the validation, the tree walk and the chunk builder.
These are microseconds of the worker's CPU time per schedule, in batches of 4:

| Spans per record | Receiving | With `mallopt` | Validation | Walk and encoding | Compression |
|---|---|---|---|---|---|
| 600 | 10.6 | 5.4 | 2.1 | 8.2 | 0.7 |
| 5,000 | 104 | 46 | 16 | 66 | 3.4 |

Half of the largest cost was page faults, since `malloc` returned each batch's buffers to the kernel. The worker now keeps
them. The benchmark's sender fell from 36 to 4 with the same setting; the runtime's sender was not measured.

## Idle slots and the shortest piece

With 600 simulated workers, short runs made the night restart executors. A long program's demand is briefly low while the size of a range
is unknown, and its idle slots then moved to an equivalent program. They now stay. The shortest piece also grew with the whole cluster, which lengthened a
small run's tail, so each run may use an equal share of the grant rate. The two changes were measured only together;
[the night at 021bbac](night-021bbac.md#daytime-runs) has the waits. The test with unequal programs last ran before them, and started 1,944 executors against a limit of 1,200.
