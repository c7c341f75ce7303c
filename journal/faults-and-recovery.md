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
Its price is that a recovery run that misses the cache costs a process start, and is never memoized. Schedules with
a crash are never predicted, and a crash before the first thread creation is replayed.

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

`experiments/power-loss` has the programs. `power_loss` with the default file system and bound 2, on 3 cores of a loaded VM,
one run each, before batches shared a crashed start:

| Program | Schedules | Seconds | Result |
|---|---|---|---|
| LevelDB, `sync = false` | 11,877 | 29 | An acknowledged write is lost |
| LevelDB, `sync = true` | 12,051 | 30 | No bug |
| SQLite, rollback journal, `synchronous = OFF` | 227,389 | 41 | Bug |
| SQLite, rollback journal, `FULL` | 193,502 | not noted | The journal's removal is lost, which rolls back a commit. SQLite documents this as the difference from `EXTRA`. |
| SQLite, rollback journal, `EXTRA` | 189,031 | 42 | No bug |
| SQLite, WAL, `OFF` | not noted | not noted | Bug |
| SQLite, WAL, `EXTRA` | 29,605 | 90, stopped | Complete to bound 1 only. No lost write, and 3 data races on the header of the WAL index. |

`group_commit_log` at bound 8 on 3 cores, two runs each. The wall time includes the start of the server:

| `faults` | Schedules | Seconds | µs per schedule |
|---|---|---|---|
| None | 33,708 | 0.92, 0.84 | 26 |
| `write`, `sync`, `read`, `metadata` | 109,942 | 1.65, 1.79 | 16 |
| `crash` | 89,014 | 2.56, 2.34 | 28 |
| `power_loss` | 107,068 | 2.87, 2.82 | 27 |

The start weighs most in the first row, and this program has few distinct states. The cost of the hooks with faults off
was not measured.

`tests/semantics/test_random_faults.py` compares the states of generated programs with those of an independent enumerator.
`HEDDLE_FAULT_SEED_COUNT` sets the number of programs.

## What is left

LevelDB's schedules cost about 7 ms each, since most are replayed. A snapshot of the recovery process before `main` would
remove the process start from each new state.
