# Runs of many small programs

## The problem

At e407710 a run had at most 2,000 programs. With synthetic workers, a program of 15 schedules cost 12 chunks (3 passes in 4 partitions), about 30
heartbeats per coordinator, and 8 ms of the leader's time at 250 programs or 22 ms at 2,000. Reading the code gave these costs per program, changed or not:

| Place | Cost |
|---|---|
| Each round | a survey, an entry in the placement problem, and a scan per free slot |
| Each refresh | `check_passes`, `begin_refresh` and `finish_refresh` |
| Each poll of a waiting client | the whole run and a rebuilt live result |
| Each change of the catalog | the whole list of programs, on every node |
| The seal | one artifact, so one synced write |

The target is 20,000 programs in 60 s on 32 cores. That is 96 ms of a core per program for everything, and 3 ms of the leader's one thread.

## What was built

- **Batches.** For placement, all batches of a run are one program, so priorities, `--jobs`, drains and preemption needed no second implementation. An item
  carries ordinary leases, which the leader derives from the verified coverage. So a resumed, reused or half-finished program repeats nothing, and the worker
  runs them with the same `RangeExecution`.
- **One write per batch.** Chunks and their verification are unchanged. A request carries several, and after any error they go one by one.
- **`ProgramQueue`.** A round surveys the programs with slots or leases, the changed ones, and the plan's next ones. A program that finishes in its first item
  never enters the plan. The plan itself is a sort of the unfinished programs that have an estimate, so plans are 0.1 ms apart per such program.
- **The list of programs is an artifact** above 128 KiB. The catalog keeps one entry per distinct limit, which is all that `list` and `resume` need.
- **Chunk sets of up to 2 KiB are part of the sealed result.**
- **Live results** are cached per program until it changes, encoded off the event loop, and polled less often for a long run (0.8 s at 20,000). A `status` still
  copies and sends one entry per program, as its output has.

## Options that were not built

| Option | Why not |
|---|---|
| Slots that grant themselves the leases of queued assignments | A large program could stay on its slot. But the other coordinators would grant the same partitions meanwhile, and the rule "only the owner grants" would need exceptions. Leaving the batch costs one executor start, which the budget of 8 starts bounds. |
| One chunk for many programs | It changes the chunk's identity, its summary, baseline copies and listings. The cost was in the requests and syncs, which one write removes. |
| One chunk for all passes of a program | The passes' digests are how the verifier detects nondeterminism. |
| A compressed list in the catalog | Two or three hashes per program do not compress: about 2 MB per run of 20,000, for up to 5,000 runs, in every node's memory. |
| Packs of chunk sets | A baseline would fetch a pack per program, or need a cache. |

## Measurements

Single runs of `bench/many_cases.py` at commit fdcf3c0, on an otherwise idle 32-core AMD EPYC VM. They include the cheaper loading and executors of the same round.

| Scenario | Result |
|---|---|
| `leader-time`, 10 synthetic workers | 1.28 ms of the leader per program at 250 programs, and 0.24 ms at 20,000 |
| `trivial-cases`, one machine | 20,000 cases in 57.4 s, 34.2 s of them after the submission |
| `trivial-cases`, a cluster of local processes | 61.5 s, 36.3 s of them after the submission |

The changes were not timed one by one. In a profile of the leader with 6,000 programs after the first five, gRPC took a third, copying and freeing batch commands a sixth, and queueing
every program for a live result another sixth. The last two were then removed.

One run of 100,000 synthetic programs on four shared cores was submitted in 7.5 s and complete after 84 s. The leader used 43 s and 1,453 MiB. `status` took 5 and 8 s, which misses
the target of 2 s, and `wait` ended about 40 s after the seal. A profile of `report` then showed 44% in copies of the report, one for each block of the result. Those are removed; the gain was not measured.

The simulation has seeds with batches from 1,000,000 on. Two of their first 154 found that a list whose upload had expired gave "the run has been deleted" in place of "submit again".

## A blocked root

A record that the executor blocks for a reason other than a resource limit is a function of the program, so it is final. At the root it ends all passes.
Before, it ran on at least three workers in each of three passes and four partitions. On an idle cluster, the other slots still run the root once in
parallel, as their warm-up; removing that would delay the start of every program by one root.

## Thousands of distinct bugs

The stress report blamed the chunk for each new bug. **That guess was wrong.** With a doubling delay between such chunks, 5,000 bugs gave 130 chunks
instead of 11,500, and were still 43 times slower than one bug (235 against 10,133 schedules/s on three loaded cores). A profile showed about two forked processes per
bug: each best example is replayed for its confirmation and output, at about 4 ms, in each slot, and again in each range because a new walk forgot all examples.

Forgetting only the discarded examples was not enough either (343 against 14,296), since 3 slots times 5,000 bugs times 4 ms is the whole deadline. So a report now
has outputs for the 500 best examples of a program. The rule is exact: the 500th best of one executor's schedules is never better than that of all. Every other bug keeps its
prefix, message and count. It is not confirmed by a replay, and a comparison with a baseline sees an empty output for it. A cache of 4,096 resolved findings, which
was cleared when full, now has 16,384.

With all three, the stress script gave 3,241 against 26,239 schedules/s, a factor of 8.1 (one run on three cores of a VM whose CPUs waited for the host). Its limit is 10, so the margin is small.
On an overloaded machine (load average 140 on 32 cores) it failed, with 108 against 12,000: the 20 s ended at 999 bugs, probably still within each slot's 500 replays.
A later profile had 14% in libdw, which decoded all 5,000 scopes of `main` for each new address. With their ranges cached, a quiet machine gave factors of 4.2 and 4.7,
against 7.3 without. Each slot still resolves each bug's location once, and each chunk's summary lists all its bugs.

## Slow schedules

In the simulation, 200 workers ran trees whose schedules take 2 s (three seeds before, two after; the ideal is 23 and 26 s):

| Step | 2,322 schedules, no `max_switches` | 2,586 schedules, `max_switches` 2 |
|---|---|---|
| Before | 60 to 64 s, 3,850 executions | 56 to 84 s, 4,750 executions |
| Coarse pieces and preemptions need 8 schedules | 59 to 72 s | 47 to 85 s |
| Also reuse slow ancestors, and no chains of subtrees under 32 schedules | 48 to 54 s, 3,320 | 36 to 38 s, 3,250 |

The first step alone gained nothing. The limit for chains is now 8, since 32 cost the tests of chains a fifth of their hits. The simulated executor runs the root for each range, and the
real one does not, so a part of the gain is the model's. What remained was the seek: a piece at depth 4 first replays three ancestors, so the last pieces cannot be split.

### Ancestors that travel with the pieces

A split now sends the records of its slow ancestors, and the grant of each piece passes them on. An oracle that knew every record gave the bound first. Simulated, with two seeds each (three at a1b3f8c):

| 200 workers, 2 s per schedule | 2,322 schedules, no `max_switches` | 2,586 schedules, `max_switches` 2 |
|---|---|---|
| a1b3f8c | 62 to 66 s, 3,380 executions | 39 to 43 s, 3,410 |
| Pieces of one schedule alone | 54 to 56 s, 3,780 | 41 s, 3,400 to 3,540 |
| The oracle alone | 47 to 50 s, 2,790 | 34 to 35 s, 2,910 |
| Both | 35 to 36 s, 2,790 | 33 to 34 s, 2,910 |
| As built | 35 to 37 s, 2,790 to 2,840 | 34 to 36 s, 2,910 to 2,930 |

A cluster of local processes with `load_generator`'s 200 workers ran both builds at the same time, three times, on four loaded cores. The first tree took 76, 76 and 78 s before, and 51, 47 and 53 s after; in a further run, 6 s of that were the first download.
The second took 53, 40 and 70 s before, and 34, 37 and 35 s after. The 24 s of a perfect division are not reached: each worker runs the root, the later passes repeat about 260 schedules, and the first three levels of the tree run one after another.

A child is now compared with the steps of the root or of another ancestor that its own executor has run, as under the memoizer. The later passes still run each ancestor again.
A chunk names the workers whose records it has. Without that, a faulty worker's record survived `resume --without-worker` in the chunks of others, and the run stayed incomplete.

### What stands between 24 s and the result

Measured at 2231b9e2, without a change of the code. The real clusters had 200 connected workers of `load_generator` before the submission, on five cores of a machine with a load average of 40 to 60.

| | 2,322 schedules, no `max_switches` | 2,586 schedules, `max_switches` 2 |
|---|---|---|
| Schedules by prefix length | 1, 21, 214, 840, 938, 308 | 1, 75, 2,510 |
| The schedules alone, evenly spread | 23.2 s | 25.9 s |
| All executions, evenly spread (`report --timing`) | 27.9 and 28.1 s | 28.9 s |
| Simulated, eight seeds | 32.7 to 43.9 s, median 38.4 | 32.4 to 35.9 s, median 33.1 |
| Real, two runs | 41.6 and 44.0 s | 38.0 and 41.0 s |
| Of which a worker downloads and prepares the program, on average | 3.7 and 7.3 s | 3.7 and 7.7 s |

Without the download, which 200 workers here do on five cores, the real runs lie within the simulation's range. So the transport and the storage add nothing.

**24 s cannot be reached by any division.** A schedule's children are known only when it has run. The root and the first level therefore take 4 s in which at most 21 or 75 workers find a new schedule, and the
remaining 2,300 or 2,510 schedules take 12 or 13 rounds of 2 s. That is 28 and 30 s. The passes repeat about 270 schedules of the first tree, which adds a round.

The medians are 8 and 3 s above those limits. The executions per 2 s show where:

- **The start.** A range is split only once its executor has timed a schedule other than the root, and a higher pass waits for the estimate of the lower one. With six of the seeds, the first tree has fewer than 130 busy workers from 4 to 8 s.
- **The end.** A small subtree may be three levels deep, and each level takes a round. In the worst seeds, fewer than 40 workers are busy in the last five rounds.

The root's duration as a first estimate would save one round. It was not tried: it includes the start of the process and has no cached segment, so the first splits of a program with fast schedules would be too fine.

## The stress scripts

At 78809d8, `many_distinct_bugs.py` gave a factor of 6.0, `large_input_file.py` 14 s at first and then 3.0 s, against 1.5 s without the file, `many_programs.py` 1.4 and 0.7 ms per program, and `status_with_divergence.py` no failure in 116 calls (one run each, four loaded cores).
