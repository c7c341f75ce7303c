# Review of memoized recovery runs, the eviction by cost and backoff loops

## Problem

Each of these changes has an argument that it changes no record, or no state of the program. Their tests come from their authors. This review read the code and ran other programs.

## Recovery runs and the earlier snapshot

Both run code in the memoizer that had only run natively: the start of the program, and the steps before the first thread. One process also serves recovery runs that do
different things, so any state of the host that a rollback misses would pass from one to the next. Each program ran under `replay`, and under `auto` with and without the cost model.

| Programs | Aims at | Count |
|---|---|---|
| `random_recoveries.c`, now a family of `long_comparison.py` | Recovery runs whose threads, mappings, heaps and defects depend on the files | 50 |
| Those of `tests/programs` with a constructor that calls `mkdir`, under the fault `crash` | Each behaviour after an early snapshot, and in a recovery run | 528 |
| Nine generators of `long_comparison.py` with that constructor | The same, for the translator and the caches | 118 |
| Ten programs of `tests/programs` in one binary. The number of directories that survive a crash, or the `mkdir` that fails, selects the `main` | State that passes between different programs in one process | 34 binaries, each in both forms |

**No record differed.** Four further binaries had not finished at the time limit. Programs that are incomplete under `replay` were compared by their records alone.

## Eviction by cost

It selects entries and prunes the decision trees. A leaf is still only a candidate whose inputs are all compared, so neither can change a record.
The sizes divide by a reference count less one, which is positive because each image and access set of an entry is in its `InternTable`, also after an import.

## Backoff loops

A skipped iteration must have no effect. 22 loops changed one kind of state per iteration: counters in globals, TLS, the heap and either stack, semaphores, read locks,
file offsets, pipes, streams, descriptors, `errno`, and the state of `rand` and `strtok`. Each root returned a sum of all that state and of the time. It was the same
with `max_loop_iterations = 1000`, which skips nothing, and both executors agreed on all 150 schedules.

## Larger runs of the other references

They found one defect, [a regression of slow time](slow-time.md#a-loop-that-reads-the-clock-until-a-deadline). After its fix:

| Check | Result |
|---|---|
| 20 batches of litmus tests (before the fix); 8 of races, processes, fused steps, translated loops and sequential programs; 120 seeds of faults | All pass |
| 32 batches of `test_waiting_outcomes.py` | 29 pass |

Seeds 98 and 130 have schedules that are `blocked`, since no control schedule tells a bug from a timing assumption. With `max_stall = "unlimited"`, seed 13 lacks one outcome up to bound 3, where
its verdict names `max_loop_iterations`; bound 4 did not finish in six minutes. At bound 2, e407710 has the same counts, blocked schedules and missing outcome for all three.
