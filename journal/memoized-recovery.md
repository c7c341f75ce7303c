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
| **Move it once, to the first step that offers a fault** | Chosen, at the first prefix with such a fault. If the root then needs a replay, it moves back. |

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
  earlier ones. At bound 4, `profile_executor` predicts 92% without faults and 25% with them, and 27% if prediction is never turned off. A failed call changes its thread's hash for good, so each subtree needs witnesses of its own.
  At that equal bound the costs are 90 and 104 µs; the first includes the translation, at 38%.
- **SQLite in a short run, which has become slower.** The moved snapshot and the second process translate the library again, which took about 0.8 s more per job. At 30 s, a2bef535 took 775, 633 and 1,023 µs with calls,
  720, 655 and 618 with `crash`, and 590, 572 and 544 with `power_loss`, so the last is still 13% slower. Moving the snapshot before the root runs would save one translation.
- **`write_ahead_log` and `replication_lost_datagram`** have bugs only with faults, ten and one, whose examples are replayed. Replays had 44% of a 30 s run of the first, and half of a run of the second, which has 685 schedules.

New work in recovery runs is not the bound. In 20 s of LevelDB with `power_loss`, 171,000 schedules had 5,900 distinct states and 52,000 distinct recovery runs. The memoizer took 246 µs for each, with 61 hits and 2.3 misses.
A fresh process for each had cost about 6 ms per schedule.

Jobs do not share the segments of recovery runs. After the snapshot has moved, each sample repeats the set-up from the cache.
