# Predicted schedules

## Problem

At f811b3c every schedule walked all its steps after the prefix, at 2 to 4 µs each: validate the inputs, apply the
writes, log them for undo, and pass the accesses to the race filter. Tests with thousands of steps reached a ratio of
3.9, and tests of real libraries 0.02 to 0.7. Yet most schedules only reorder independent steps of an earlier one.

## Options

| Option | Assessment |
|---|---|
| Cache whole bursts | Analysed, not prototyped. The key of a burst needs the scheduler's state: enabled sets, store histories, spin and fairness counters, deadlines. Each heuristic would need a summary of its own and a soundness argument. The writes of a burst must still be applied. |
| Stop at a known state | Analysed, not prototyped again; see [merging](merging.md). Equal guest memory is not enough, since the record's remaining switch points depend on the same scheduler state, and its findings on the detector's. |
| Run the real scheduler on stored answers, and confirm at the end | Chosen. No heuristic is duplicated, and guest memory and the race filter are not touched. The scheduler still takes every step. |

[The executors page](../docs/contributors/executors.md#predicted-schedules) has the design and its argument. [Tapes](tapes.md) replaced it, and now [run below it](prediction-above-tapes.md).

## Measurements

`profile_executor`, one process from the middle of the tree for 110 to 150 s, all programs at once on a 32-core VM.
Each cell is one run: core-ms per schedule, and in parentheses the share of predicted schedules where it was noted.

| Program | Native ms | First version | Third version |
|---|---|---|---|
| `raft_log` | 66 | 5.3 | 1.07 (82%) |
| `chain_replication` | 68 | 69.9 (2%) | 13.8 (57%) |
| `read_repair` | 64 | 25.1 | 3.9 |
| `group_commit` | 67 | 40.3 (25%) | 3.5 |
| `snapshot_transfer` | 55 | 26.7 (16%) | 1.7 (85%) |
| `crdt_merge` | 76 | 53.2 | 28.9 |
| `hinted_handoff` | 65 | 2.6 | 0.69 (93%) |
| `shard_rebalancing` | 76 | 147 | 23.0 (1%) |
| LevelDB | 19 to 25 | 21.9 (93%) | 14.5 (93%) |
| spdlog | 8 | 91 | 22.9 |
| moodycamel's queue | 7 | 132 (42%) | 37.2 |
| NuRaft | 8 | 122 | 52.7 |
| LMDB | 14 | 449 | about 306 |

The native times were measured on another, loaded machine.

1. **First version.** A schedule was certified after its end, in two passes over its accesses. That took 34 to 78% of the
   time. All file operations were ordered with each other, so programs with files were rarely predicted.
2. **Second version.** Conflicts are found while the schedule runs, the words that decide blocking are learned, and
   the undo log saves each object once per checkpoint. The predicted share went from 2 to 61% for `chain_replication`,
   from 25 to 90% for `group_commit`, and from 16 to 84% for `snapshot_transfer`.
3. **Third version.** The hint below is back, checkpoints end at the last prefix entry, a policy turns prediction off where
   it does not pay, and the cache follows [the machine's memory](cache-budget.md).

Several changes share each version, so the table does not give their separate gains. `shard_rebalancing` has almost no
predictions, so its gain is from the policy and the cache.

## Wrong guesses

- Reuse deviations looked like the cause of failed predictions, because they change addresses. Skipping them changed little.
- The last value written to a word looked redundant as a hint for choosing among stored answers. Without it, the predicted
  share fell from 92 to 4% for `failover`, from 93 to 47% for LevelDB, and from 42 to 0% for the queue.

## What is left

A predicted step cost 0.4 to 0.7 µs in the third version, nearly all in the scheduler. A library test has 10,000 to 42,000
steps in 7 to 25 ms of native time, so even a predicted schedule costs about a native run. A ratio of 2 needs the
scheduler to skip steps, which is the first option above. `crdt_merge` and `shard_rebalancing` are bound by segments whose inputs are
new: translated code takes 25 to 48% of their time.
