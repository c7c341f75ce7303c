# Recovery runs and early faults without a fresh process

## Problem

A schedule with faults may cost twice as much as one without. On [LevelDB](../experiments/power-loss/leveldb_writers.cpp) it cost 9 to 44 times as much, and on the example
logs 2.4 to 5.2 times. There were three causes, and only the first two were known:

1. Each new recovery run took a fresh process.
2. So did each schedule that ended before the first thread creation, where `DB::Open` makes most of the file calls. A later entry restarted the memoizing process.
3. No schedule with a crash was predicted, since its image was read from guest memory. `group_commit_log` had 7% of predictions with `power_loss`, and 98% without.

## Options

| Option | Assessment |
|---|---|
| Recovery runs in the process of the first starts | Not built. The arguments and so the initial stack differ, and the two starts would undo each other's checkpoints. |
| **A second memoizing process, with its snapshot before the program's start** | Chosen. It costs a second translation, so the first eight runs are replayed, and `replay` takes over if it is measured to be faster. |
| A snapshot at main's first step | Not built. The code before it can read the clock, random bytes and the standard input, which all depend on the state. |
| The host writes the image to guest memory | Not built. Each word would be an event of the tape, and the host cannot list the lines that the kernel model changes. |
| **Guest code applies the image, in a segment whose key has the image's hash** | Chosen. Tapes then treat the files as differences, so a run follows that of a similar state. |
| The first snapshot always before the start | Not built. A set-up with `mprotect` or `dlopen` would send all schedules to `replay`, and nothing would compare the state at the first thread creation with a fresh process. |
| **Move it once, to the first step that offers a fault** | Chosen, at first when a prefix had such a fault, and now [before the root runs](#moving-the-snapshot-before-the-root-runs). If the root then needs a replay, it moves back. |

The executor now runs the distinct next starts of a group of schedules as one request, so that each continues from a checkpoint of the previous one.

## Why it is exact

- Both executors apply the image with the same guest code. Its only input outside guest memory is the image, which the key names by a 128-bit hash.
- The image includes the crash count, which is now a variable of the guest. So clocks and random bytes are ordinary inputs.
- A change of the image returns to the snapshot. `start_main` resets the state that lasts for one step, since it can now follow another schedule's last step.
- A crash's request has the hash of its image, so a predicted segment names the image that the real one would have written. If that image is not kept, the prediction fails.
- A recovery run that hangs is replayed, since the limit of a hang without prefix entries comes from a probe of native code.

| Check | Result |
|---|---|
| Each correct and buggy test program as its own recovery run, under both executors (`HEDDLE_ALL_RECOVERY_PROGRAMS=1` for `test_recovery_memoization.py`) | 561 had equal records, and 21 passed a timeout of 12 s. One showed [an older defect](bugs/command-query-descriptor.md). |
| LevelDB at bound 2, and SQLite at bound 1 with both kinds of journal, with `power_loss` | Equal records under both executors: 12,051, 611 and 1,174. LevelDB took 1.8 s, and 73 s under `replay`. |
| The independent enumerator, with 20 seeds | Equal schedules and states |
| Five injected defects in `tests/semantics/defects.toml` | All are detected, two of them only after the test was extended. |

Two more mutants of `start_main` changed no record in the tests, and are not listed: keeping the last step's deviations, and not logging the progress.
The fingerprints of recovery runs have changed, since the kernel model's objects have other addresses. The schedule counts above have not.

## Measurements

`experiments/power-loss/measure_costs.py` gives the CPU µs per schedule of `heddle run --jobs 1 --bound 8` with a deadline, in three alternating runs on four cores of a loaded VM.
Samples count as schedules. **Calls** are `write`, `sync`, `read` and `metadata`. The commits are a2bef535 and bb7340e2, and the deadline is 6 s.

| Program | Faults | Without, after | With, before | With, after | Ratio before | Ratio after |
|---|---|---|---|---|---|---|
| LevelDB | calls | 209, 215, 209 | 1,834, 2,146, 1,753 | 178, 205, 181 | 8.8 | 0.9 |
| | `crash` | | 4,558, 5,257, 5,081 | 232, 234, 233 | 24 | 1.1 |
| | `power_loss` | | 7,347, 7,450, 7,685 | 151, 233, 256 | 36 | 1.1 |
| SQLite | calls | 817, 879, 1,063 | 1,431, 1,111, 1,067 | 1,373, 2,279, 1,916 | 1.2 | **2.2** |
| | `crash` | | 1,204, 1,126, 920 | 2,361, 1,568, 1,399 | 1.2 | 1.8 |
| | `power_loss` | | 1,026, 1,034, 884 | 1,285, 1,249, 1,037 | 1.1 | 1.4 |
| `write_ahead_log` | calls | 5,432, 5,730, 5,512 | 11,440, 10,319, 11,256 | 11,748, 8,280, 12,136 | 2.0 | **2.1** |
| `log_short_write` | the suite's | 28, 25, 25 | 106, 106, 112 | 35, 41, 37 | 4.2 | 1.5 |
| `log_retried_sync` | | 29, 34, 30 | 96, 95, 102 | 49, 47, 52 | 3.1 | 1.6 |
| `log_late_size` | | 28, 31, 27 | 153, 155, 125 | 32, 33, 34 | 5.2 | 1.2 |
| `log_directory_sync` | | 28, 31, 26 | 83, 74, 43 | 29, 29, 26 | 2.6 | 1.0 |
| `log_fixed` | | 23, 31, 30 | 71, 73, 124 | 40, 41, 60 | 2.4 | 1.4 |
| `term_rename_before_sync` | | one schedule | 6,102, 6,069, 6,222 | 2,845, 2,556, 3,031 | | |
| `term_failed_rename` | | one schedule | 9,563, 9,668, 8,561 | 2,484, 2,440, 2,374 | | |
| `term_fixed` | | one schedule | 5,689, 4,947, 5,094 | 397, 430, 439 | | |
| `replication_duplicate` | | 195, 169, 143 | 86, 85, 87 | 81, 72, 87 | 0.5 | 0.5 |
| `replication_lost_datagram` | | 172, 195, 222 | 429, 528, 485 | 457, 461, 444 | 2.0 | **2.3** |
| `replication_fixed` | | 4,558, 4,270, 3,803 | 2,309, 2,238, 2,182 | 2,311, 2,204, 2,172 | 0.5 | 0.5 |

Longer runs of bb7340e2 leave out most of the start. The last column also counts the ancestors that each pass runs again.

| Program | Deadline | Faults | Without | With | Ratio | Per execution |
|---|---|---|---|---|---|---|
| LevelDB | 30 s | calls | 65, 65, 57 | 223, 214, 192 | **3.3** | **2.7** |
| | | `crash` | | 115, 111, 114 | 1.8 | **2.5** |
| | | `power_loss` | | 65, 58, 64 | 1.0 | 1.5 |
| SQLite | 30 s | calls | 591, 639, 713 | 775, 831, 686 | 1.2 | 1.2 |
| | | `crash` | | 685, 673, 713 | 1.1 | 1.1 |
| | | `power_loss` | | 622, 673, 645 | 1.0 | 1.0 |
| `write_ahead_log` | 100 s | calls | 2,316, 2,305, 2,435 | 2,585, 2,565, 2,560 | 1.1 | 1.1 |

### Each change by itself

These are builds of d587e75c with one change undone, at 6 s. The row of LevelDB with calls above has the moved snapshot alone.

| Build | LevelDB, `power_loss` | `log_fixed` |
|---|---|---|
| All changes | 151, 147, 222 | 28, 23, 39 |
| Recovery runs by replay | 6,062, 5,977, 5,971 | 36, 38, 47 |
| No image is kept, so no crash is predicted | 172, 152, 266 | 40, 43, 57 |
| The image lists the names that a new directory once had | 352, 303, 349 | 29, 19, 33 |

The last was a wrong belief that equal files gave equal images. LevelDB renames and removes temporary files, and each order left other entries.

## Where the limit is missed

- **LevelDB with failed calls, in a long run.** No schedule takes a fresh process, and new code has 1% of the time. Without faults the tree ends at bound 8, and most of its schedules are equivalent to
  earlier ones. At bound 4, `profile_executor` predicts 92% without faults and 25% with them, and 27% if prediction is never turned off. [The cause](#why-fewer-schedules-are-predicted) is the shape of the tree.
  At that equal bound the costs are 90 and 104 µs; the first includes the translation, at 38%.
- **SQLite in a short run, which has become slower.** The moved snapshot and the second process translate the library again, which took about 0.8 s more per job. At 30 s, a2bef535 took 775, 633 and 1,023 µs with calls,
  720, 655 and 618 with `crash`, and 590, 572 and 544 with `power_loss`, so the last is still 13% slower. A later change, below, saves one translation.
- **`write_ahead_log` and `replication_lost_datagram`** have bugs only with faults, ten and one, whose examples are replayed. Replays had 44% of a 30 s run of the first, and half of a run of the second, which has 685 schedules.

New work in recovery runs is not the bound. In 20 s of LevelDB with `power_loss`, 171,000 schedules had 5,900 distinct states and 52,000 distinct recovery runs. The memoizer took 246 µs for each, with 61 hits and 2.3 misses.
A fresh process for each had cost about 6 ms per schedule.

Jobs do not share the segments of recovery runs. After the snapshot has moved, each sample repeats the set-up from the cache.

## Moving the snapshot before the root runs

The schedules of the latest steps run first. So on SQLite the snapshot moved after 2.2 s of a 6 s run, and the new process lost the cache as well as the translated code.
The first process now only runs the native steps, and reports the first step that offers a fault and the hash of its memory. That hash is still compared with a fresh process's.
An executor that begins with samples keeps the later snapshot, since each sample would repeat the set-up.

These are the CPU seconds of complete runs, before (95365720) and with the change of 67ad75ed, in four alternating runs on four cores of a loaded VM.

| Program | Faults | Bound | Jobs | Schedules | Before | After | Ratio of the medians |
|---|---|---|---|---|---|---|---|
| SQLite | none, as a control | 1 | 1 | 497 | 0.80, 1.00, 0.95, 0.80 | 0.98, 0.85, 0.74, 0.76 | 0.92 |
| | calls | 1 | 1 | 599 | 1.25, 1.08, 1.26, 1.24 | 1.10, 1.07, 1.22, 1.20 | 0.92 |
| | calls | 1 | 4 | 599 | 3.01, 3.45, 3.49, 3.42 | 2.57, 2.58, 2.76, 2.63 | 0.76 |
| | `power_loss` | 1 | 1 | 611 | 1.60, 1.48, 1.63, 1.47 | 1.37, 1.39, 1.52, 1.54 | 0.94 |
| LevelDB | calls | 2 | 1 | 1,131 | 0.48, 0.51, 0.50, 0.47 | 0.41, 0.46, 0.41, 0.48 | 0.89 |
| | calls | 3 | 1 | 10,887 | 1.88, 1.69, 1.69, 1.76 | 1.58, 1.79, 1.59, 1.58 | 0.92 |
| | calls | 3 | 4 | 10,887 | 2.07, 2.60, 2.91, 2.60 | 1.91, 2.36, 2.29, 2.12 | 0.85 |
| | `power_loss` | 2 | 1 | 12,051 | 3.02, 2.39, 1.98, 2.27 | 2.17, 2.40, 1.72, 2.16 | 0.93 |

With one job, the gain is within the noise, as the control shows. With four jobs it is 0.1 to 0.2 s per job, and not the 0.8 s that was expected.
The records of `auto` equal those of `replay` in six runs: LevelDB with calls at bound 3, `power_loss` at bound 2 and `crash` at bound 1, and SQLite at bound 1 with calls, with `power_loss`, and with both and a write-ahead log.

`measure_costs.py` at 6 s gave these µs per schedule. The load was higher in the second set of SQLite, and varied within it.

| Program | Faults | Before | After | Ratio before | Ratio after |
|---|---|---|---|---|---|
| SQLite, first set | none | 585, 480, 590 | 566, 466, 448 | | |
| | calls | 855, 670, 591 | 587, 563, 579 | 1.1 | 1.2 |
| | `crash` | 613, 614, 587 | 576, 581, 536 | 1.1 | 1.2 |
| | `power_loss` | 540, 478, 543 | 457, 471, 396 | 0.9 | 1.0 |
| SQLite, second set | none | 1,130, 922, 736 | 872, 738, 948 | | |
| | calls | 2,610, 1,310, 1,364 | 2,750, 1,311, 1,180 | 1.5 | 1.5 |
| | `crash` | 1,603, 1,730, 1,498 | 887, 686, 885 | 1.7 | 1.0 |
| | `power_loss` | 1,048, 1,118, 1,333 | 628, 955, 1,461 | 1.2 | 1.1 |
| LevelDB | none | 205, 124, 416 | 207, 206, 346 | | |
| | calls | 215, 188, 217 | 176, 160, 253 | 1.1 | 0.9 |
| | `crash` | 240, 271, 538 | 356, 232, 524 | 1.3 | 1.7 |
| | `power_loss` | 286, 338, 364 | 249, 151, 380 | 1.6 | 1.2 |

SQLite's ratio of 2.2 did not recur with either build. The likely cause is the load, which decides how much of the 6 s the start takes.

## Why fewer schedules are predicted

A temporary build, with prediction always on, logged each schedule of LevelDB with its witness key. There was one run of 30 s with failed calls and one without.
The table has the share of predictions among the first runs of the schedules, and their number. **Other entries** are thread switches and the deviations that are no faults.

| Other entries | Faults off | No failed call | One | Two | Three | Four |
|---|---|---|---|---|---|---|
| 0 | | | 0% of 48 | 0% of 448 | 0% of 2,190 | 0% of 8,351 |
| 1 | 0% of 20 | 0% of 22 | 0% of 481 | 0% of 4,423 | 0% of 25,112 | |
| 2 | 43% of 130 | 43% of 131 | 42% of 2,587 | 42% of 23,161 | | |
| 3 | 74% of 556 | 78% of 556 | 77% of 10,700 | | | |
| 4 | 89% of 1,847 | 91% of 1,847 | | | | |
| 5 to 8 | over 99% of 158,927 | | | | | |

**A failed call does not lower the share.** It depends only on the other entries, since a prediction needs another order of the same steps. Failed calls use up the bound instead:
half of their schedules have at most one other entry, while 98% of those without faults have at least five. Of the 59,547 first runs that were executed, 59,427 had a new witness key, so no earlier schedule was equivalent.
A predicted schedule took 25 µs without faults and 31 µs with them. An executed one took 284 µs and 136 µs. Their profile is flat, with 8% in the first function.

So prediction cannot meet the limit here, although the segments are not new: there were 0.02 misses per schedule. It would take a proof that two different histories, such as a short write and a whole one, reach the same state.
Two smaller costs remain, and neither is changed:

- The predictor reached a third of the cache's limit eight times, and then forgot all its witnesses. So 56,403 ancestors were executed again, in 8.0 of the memoizer's 21.8 s. The policy that turns prediction off was not in effect.
- The samples took 4.0 s, at 339 µs each against 206 µs without faults, since each repeats the set-up.

## The cost of a bug's examples

`write_ahead_log` and `replication_lost_datagram` miss the limit by the replays of their bugs, which do not grow with the number of schedules. These are µs per schedule in three alternating runs of 67ad75ed at 6 s.

| Program | Activities | Without faults | With faults | Ratio |
|---|---|---|---|---|
| `write_ahead_log` | all | 6,761, 7,279, 3,990 | 14,754, 13,119, 14,617 | **2.2** |
| | all but `replay` | 6,509, 6,638, 3,710 | 7,085, 6,922, 6,826 | 1.1 |
| `replication_lost_datagram` | all | 190, 276, 196 | 515, 491, 547 | **2.6** |
| | all but `replay` | 145, 234, 156 | 226, 218, 218 | 1.4 |

A log of one run of each shows the replays. `write_ahead_log` spent 2.0 s on shrinking one sample, and 1.0 s on three examples. `replication_lost_datagram` made 34 replays of about 3.5 ms: nine for each of its first two examples, and two in each later pass.
Shrinking and confirmation are the same for a bug without a fault, and confirmation is what detects a nondeterministic failure, so both stay. An example with a deviation takes one more replay for its stacks.
Making that the last confirmation too would save 10 of those 34 replays, and was not built.
