# A first use of processes and shell commands

The question was whether ordinary programs with several processes get the right verdict. Their author had read the manual, but not the source.

## Method

About 270 small tests, each correct or with a seeded bug: pre-fork servers, daemons, lock files, shared-memory queues, pipelines, signal handlers,
`fork` beside threads, death tests, `exec`, shell fixtures, faults with recovery, and SQLite with two processes. Each ran at bound 2 with GCC 12 or Clang 14.
Most also ran natively. The tests of `fork` and `exec` ran at several levels from `-O0` to `-O3`, and under `sample`.

- 121 tests ran with both executors. The 111 that `replay` finished in 90 s had equal counts of schedules and bugs.
- 42 tests of `exec` and memory had equal counts on a local cluster.
- No schedule diverged. Outside `--gdb`, Heddle neither crashed nor hung.
- SQLite's lost update was found in both journal modes, and a torn transaction after a kill without a journal. Its correct tests had no bug,
  but only one of four finished in 50 s on three cores. The races in its WAL code were suppressed.

## Wrong verdicts that are fixed

| Test | Verdict | Native failures |
|---|---|---|
| A lock is taken right after `kill` of its owner | no bug | 199 of 200 |
| `WNOHANG` after the end of a child's pipe | no bug | 41 of 200 |
| A `SIGCHLD` handler reads the result of `fork` | no bug | 152 of 200 |
| A child fails an assertion before its expected `abort` | no bug | |
| A `std::vector` in a shared mapping, or a pointer to another process's anonymous mapping | no bug | 1 of 1 |
| `pclose` without a read | no bug | 59 of 100 |
| A file is read right after a command with `&` | no bug | 92 of 100 |
| A crash in a child's step, with output in the parent's buffer | no bug | |
| A `kill` within one write to a file | no bug | 0 of 200 |
| A failing `EXPECT_DEATH` | blocked by `/proc/PID/stat` | 1 of 1 |
| `fork` during another thread's `pthread_once` | a false deadlock | |
| `daemon`, `readlink` of `/proc/self`, or `access` of the own executable with `X_OK` | a false assertion | |

Five of the nine missed bugs had one cause: the model did in one step what Linux does asynchronously.
They fail in 20% to 99% of native runs, so repeating each seeded bug natively is a cheap check of such a model.

## Still open

[test_process_limits.py](../tests/semantics/test_process_limits.py) has an expected failure for each, and [known issues](../docs/users/known-issues.md) a line.
The most important is a `kill` between two plain stores to a shared mapping. A test of a robust mutex passes without its repair after `EOWNERDEAD`,
unless the critical section has a visible operation between its stores. That was [fixed later](store-steps.md).

A shell loop that polls for a file every 10 ms costs about 2 core-seconds per schedule.
