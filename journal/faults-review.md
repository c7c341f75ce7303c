# Review of the leak check, faults and io_uring

These features had been used only with their own tests. This review wrote 242 small cases from the manual, each with
an expected verdict. The cases are not kept.

## Method

| Area | Cases | Builds and settings | Reference |
|---|---|---|---|
| Leaks | 80 in C, 34 in C++, and 21 that exit while another thread is at a visible operation | GCC and Clang at `-O0` and `-O2`; `replay` with GCC `-O2` | `-fsanitize=leak` |
| Leaks in GoogleTest and Catch2 | 7 | GCC | The source |
| A write-ahead log, and a file that a rename replaces | 13 correct, 21 with one mistake | All six kinds of file faults, both file systems and executors, three builds | The source |
| Durability of single calls, such as `link`, `O_TMPFILE`, `RENAME_EXCHANGE`, `fallocate` and `msync` | 23 correct, 12 with one mistake | GCC, both file systems | The manual's states |
| SQLite, uninstrumented | 5 modes | Bound 1 | Its documented guarantees |
| UDP and TCP with retries | 7 | Both executors, two builds | The source |
| Uninitialized reads | 10 | The same | The manual |
| io_uring through liburing | 9 | The same | The source |

## Wrong answers

All are fixed. A second run of the 135 leak cases changed only the verdicts of these.

| False bug | Condition |
|---|---|
| `memory_leak` | The only pointer is the operand of a running thread's pending atomic store or exchange. Any lock-free code with a thread that runs at exit can have this. |
| `memory_leak` | The block is a `setvbuf` buffer of an open stream. |
| `memory_leak` | Only `argv` points to the block. |
| `memory_leak` | The block is `new Type[0]`, where `Type` has a destructor. |
| `memory_leak` | The block is the value of a `SIGEV_THREAD` timer. |
| `assertion` | An injected short write did not cancel its linked io_uring request. Linux, with a write that `RLIMIT_FSIZE` shortens, gives `ECANCELED`. |

## Remaining differences

- The Chase-Lev deque with `new std::atomic<int>[size]` in C++17 is an `uninitialized_read`, although the thief discards the value.
  That follows the rule, but only `race_check = false` or a change of the program silences it. The manual says so.
- LeakSanitizer reports an unclosed directory stream and the result of an unjoined thread. Heddle reports neither.
- Two leaks were missed in some builds only. The likely cause is a stale copy of the pointer, in a reused block or on the stack.
- A block to which only an unfinished io_uring request points is a leak.
- `setlocale(LC_ALL, "C.UTF-8")` and its relatives are blocked until `files` names the locale, so 3 leak cases gave no verdict.
- The step table of `heddle replay` shows each file call as `file_operation descriptor_table+3`, without its name or path, and cuts
  a fault's banner to the width of the table. The list of deviations below it has the call and the path.

## What held

Each mistake was found, and no other correct case had a bug. Three mistakes, all a missing sync of a directory, are bugs only
with `file_system = "posix"`, as the manual says. SQLite loses no commit with `synchronous = extra`, or with `full` and a write-ahead log.
It loses one with `full` and a rollback journal, whose removal is not synced, with `normal` and a write-ahead log, and with `off`.

The executors gave equal counts of schedules and bugs in 194 comparisons. In one more, `replay` reached the 40 s timeout of the review.

## A second use, from the manual alone

A store with a journal, and with a thread that writes a snapshot through `std::ofstream` and `std::filesystem::rename`, was tested as [the tutorial](../docs/users/faults.md) says. The correct version passed with
both file systems. A missing sync of the file, one of the directory and an ignored write error were found at the default bound, each with the lost change and its line. A lock that is released too early
needs two preemptions and the power loss at exit, so bound 3; the tutorial now says so.

`examples/faults.toml` and a program with a leak ran on a cluster of nine local processes. Their reports equalled those of local runs, and `replay` reproduced a bug of each from the cluster.

The Chase-Lev deque, the io_uring request and the step table of the list above are fixed; [the leak check's entry](leak-check.md) has the first two.
