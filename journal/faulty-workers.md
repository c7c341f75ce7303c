# Faulty workers

With wrong fingerprints on one of 20 workers, 3 of 50 programs ended with no schedule, the report blamed the programs, and nothing could repair the run. A worker that was wrong only in leaves went unnoticed.

## Detection

A check is an ordinary chunk over a covered range, so the verifier's comparison of overlaps finds the conflict, and the conflict is as durable as any other. The alternative was to compare hashes in heartbeats.
That needs no storage, but a known wrong record would then not have stopped a "complete".

**My first version ran every check on a new executor.** It passed all simulations. With real programs it was useless: in 287 core-seconds of `replication.toml`, the budget bought one check of 2.6 s, with **one** counted schedule.
A check now runs on a slot's warm executor if some worker has one. In 293 core-seconds of `raft_log` on three workers, four checks took 2.0 s (0.7%) and repeated **646** schedules. These are single runs on a loaded machine.
A program with one worker, and one in a batch, still gets a new executor.

**Checks of a fixed length starved short runs.** A run of 186 core-seconds has a budget of 1.7 s, and waited for one check of 2 s. A worker that was wrong in every record, and ran its programs alone, passed in a third of the
simulation's seeds; my tests had one seed. A check now takes at most half of a worker's part of the budget so far, and that worker is named in 46 of 46 seeds. The real and local figures here predate this.

**Passes are compared by digests**, which name no worker. So a run of 14 s with a worker that was wrong in 5% of its schedules ended as "nondeterministic", without a trial. The audit that follows has both records,
and now reports its first conflict. It runs for `status` and before each seal.

## Blame

"Two against one" names sound workers. In a program that varies in 1% of its executions, every conflict has a loser, and with two such programs one worker soon loses in both.

| Rule | Why not |
|---|---|
| The loser of conflicts in two programs | As above |
| Test the suspect further, against stored records | Only the suspect runs anew, so only it can vary. It collects evidence at the program's own rate |
| Require the fault to repeat for one prefix | Bit flips do not repeat |
| Discard a program after one counterexample, and count the others | Among many varying programs, a third give a first result against the suspect |

So a trial runs one range on three new executors, which are interchangeable unless one machine is at fault. The score is a random walk that a sound suspect moves up with a probability of at most 1/3.
It reaches 16 before -1 with a probability of about 2^-17. One gap remains: a worker's executors share segments and images, so a variant that a nondeterministic program has left there can persist between trials.
That would have to happen in two programs on one worker.

A named worker is drained through the catalog, so there is one mechanism and one way back.

## Measured

**Simulation**, 10 seeds each, with 26 core-seconds of 1 ms schedules per worker, and random wrong records on one worker:

| Workers | Wrong records | Runs with a divergence | Worker named | Sound worker named | Schedules checked |
|---|---|---|---|---|---|
| 5 | 1% | 10 | 10 | 0 | 0.60% |
| 20 | 1% | 10 | 9 | 0 | 0.61% |
| 5 | 0.1% | 10 | 0 | 0 | 0.58% |
| 20 | 0.1% | 10 | 0 | 0 | 0.56% |

At 0.1% the trials end after 2,048 equal records, so the run is incomplete but names nobody.

**Local processes** (20 synthetic workers, 50 programs, 517,000 schedules, 9 s): a worker with a wrong fingerprint in one schedule of 100 was named in 4 of 4 runs, and `resume --without-worker` completed each.
There the checks repeated 1.2 to 1.5% of the schedules: the budget is time, and a synthetic executor runs its first 50 ms of schedules without a delay.

No real faulty machine was tested, and no night.
