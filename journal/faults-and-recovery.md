# Faults and recovery runs

## Problem

A storage bug usually needs a failed call or a crash in addition to an interleaving. A crash has many more results than a
preemption: at each crash point, any permitted subset of the unsynced changes can survive, and a second start of the
program must check it.

## Options for the recovery run

| Option | Assessment |
|---|---|
| Restart the program inside the crashed process | Analysed, not prototyped. Snapshots, memoization and the race detector would each have to undo and redo the loader and libc's initialization. |
| Compose starts in the executor | Chosen. The crashed start returns a crash image, and `RecoveryRunner` starts a fresh process on it. Equal files and output cost one recovery. |

The second option leaves the scheduler almost unchanged: a fault is a deviation, offered from one table of policies.
Its price was a fresh process for each new recovery run, which [a later change](memoized-recovery.md) has removed.

States are compared by additive hashes, so the hash of a state with one lost change follows from that of the whole state
without reading the files again.

## Decisions where the specification was open

- In the `ordered` file system, any sync commits the earlier directory changes, also `msync` and an `O_SYNC` write.
- Bytes that a truncation removed do not return in the state that loses data but keeps sizes.
- An `O_SYNC` write gets the faults of `sync`.
- `/dev/shm` and `memfd_create` files get no I/O faults, and a power loss removes them.
- The recovery run sees clocks that are one day later, and other random bytes. All files are durable at its start.
- `msync` and `sync` are steps only with faults on, so that no schedule count changed.

## Measurements

`experiments/power-loss` has the programs, each with two writing threads. Both libraries are instrumented; SQLite is 3.56. `power_loss` with the default file system,
on 3 cores of a loaded VM at b2bc44bb, one complete run each:

| Program | Bound | Schedules | Seconds | Result |
|---|---|---|---|---|
| LevelDB, `sync = false` | 2 | 11,877 | 39 | An acknowledged write is lost |
| LevelDB, `sync = true` | 2 | 12,051 | 33 | No bug |
| SQLite, rollback journal, `synchronous = OFF` | 2 | 227,389 | 47 | An acknowledged row is lost |
| SQLite, rollback journal, `EXTRA` | 2 | 189,031 | 46 | No bug |
| SQLite, WAL, `OFF` | 1 | 1,286 | 9 | An acknowledged row is lost, and the three races below |
| SQLite, WAL, `EXTRA` | 2 | 378,805 | 454 | No lost write, and three data races |
| The same with `race:walIndexTryHdr` and `race:walIndexWriteHdr` | 1 | 1,174 | 8 | No bug |

The races are real, and intended: a reader copies the two headers of the WAL index without a lock, and compares them. SQLite marks both functions with `SQLITE_NO_TSAN`, which is empty under GCC.
In an earlier run, `FULL` with a rollback journal lost the journal's removal, which rolls back a commit. SQLite documents that as the difference from `EXTRA`.

### Without faults

The limit is 1%. `experiments/check-costs/file_calls.c` makes nothing but file calls, and so bounds the share of the hooks. It ran with the present runtime and with one whose `has_faults` and `has_crash_faults`
return false, both at once on one CPU. The ratios are of CPU times, with standard errors.

| Executor | Pairs | Ratio | Range |
|---|---|---|---|
| `replay` | 40 | 1.002 ± 0.002 | 0.974 to 1.044 |
| The memoizer, by `profile_executor`; 86% of the work is new | 30 | 1.003 ± 0.001 | 0.985 to 1.020 |

`measure.py` gave 0.974 ± 0.015 for 33 example programs on a quiet machine, which cannot resolve 1%. Valgrind was not tried, since the runtime needs fixed addresses and a seccomp filter.

### With faults

The limit is twice the cost of a schedule without faults. [Memoized recovery runs](memoized-recovery.md) has later figures. These are CPU µs per schedule of `heddle run --jobs 1 --bound 8 --deadline 6s`, in three alternating runs on a loaded VM.
Only `group_commit_log` completes, so the other rows have cold caches and include samples.

| Program | None | `write`, `sync`, `read`, `metadata` | `crash` | `power_loss` | Ratios of the medians |
|---|---|---|---|---|---|
| `group_commit_log` | 25, 28, 23 | 25, 23, 25 | 43, 45, 45 | 40, 52, 48 | 1.0, 1.8, 1.9 |
| SQLite, `EXTRA` | 736, 786, 842 | 963, 1,083, 1,166 | 869, 903, 1,500 | 812, 778, 1,317 | 1.4, 1.1, 1.0 |
| `write_ahead_log` of `storage.toml` | 6,687, 2,516, 5,391 | 9,358, 11,148, 12,729 | | | **2.1** |
| LevelDB | 238, 270, 242 | 5,331, 4,676, 4,073 | 5,962, 6,129, 7,036 | 10,757, 9,750, 11,548 | **19, 25, 44** |

`datagram_replication` took 4,500 µs without faults, and 2,400 µs with `reordering` and `loss`.

**LevelDB misses the limit**, although its schedules with faults cost no more than the 9,700 µs of one without faults under `replay`. Most of its file calls are in `DB::Open`, before the first thread
creation, and each recovery run repeats them. A schedule that ends there, and each new recovery run, needs a fresh process: the kernel had 59% of the samples of `perf`, mostly for page faults and exits.
With the rule `fault:leveldb::DB::Open`, complete runs at bound 4 took 220 µs with the four kinds of failed calls and 1,500 µs with `power_loss`, against 160 µs without faults at bound 5.

`tests/semantics/test_random_faults.py` compares the states of generated programs with those of an independent enumerator.
`HEDDLE_FAULT_SEED_COUNT` sets the number of programs.
