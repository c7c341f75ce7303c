# A first use of the new features in combination

Earlier checks had tried [processes](first-use-of-processes.md) and [faults](faults-review.md) by themselves. This one combined them with each other and with timers, io_uring,
leaks, suppressions and test frameworks.

## Method

About 200 small programs with a known verdict ran with GCC 12, and 180 of them with Clang 14. The correct ones also ran natively. They are not kept.

- 121 of them ran with both executors, and with three jobs. The 116 that both finished had equal counts and bugs.
- A CMake project with GoogleTest ran through `--ctest`. Single programs ran through `sample`, `estimate`, `replay --gdb` and each report format, and a suite under a deadline.
- 29 variants of a suite file with the new settings and 23 of a suppression file gave the same result or a message with the line. None was misread.

## Wrong verdicts that are fixed

| Test | Verdict |
|---|---|
| A child stores to a file's mapping, under `crash` or `power_loss` | a false "exit code 5" |
| A robust mutex in a file is held at a `crash` | a false deadlock in the recovery run |
| A recovery run orders files by their modification times | a false assertion |
| A crash after more than a day of virtual time | the clocks ran backward |
| A death test under `read` or `metadata` faults | a false bug in GoogleTest's temporary file |
| A death test or matcher, with Clang and Debian's GoogleTest | refused for a `lock sub` in dead code |
| A project in `/tmp` opens an undeclared file by its absolute path | a false assertion; it is now blocked |
| A shared mapping of `/dev/zero` | private, so a child's stores were lost |
| An acknowledgement through `std::cout` after `sync_with_stdio(false)` | no bug, since the recovery run never saw it |
| An access to a shared mapping after `munmap`, while another process has it | no bug |
| Unflushed output of `wprintf` before a crash | no bug, since the recovery run never saw it |
| A robust mutex is held at `exec`, or its ended owner's thread number is reused | a false deadlock |

Most need two features at once. Four concern what outlasts a crash besides the files' bytes, which the comparison with an oracle of file states cannot see.
[A kill between two stores](store-steps.md) has its own entry.

## Choices

**File times in whole seconds.** The crash image had no times, so that schedules with equal files share a recovery run. Exact times differ between most schedules. Seconds differ only after a sleep or a stall,
and Linux has file systems with that granularity. Inode numbers depend on the creating thread, and are still not kept.

**A path into a project in `/tmp`** is absent and listed, and only a failing root is blocked. Blocking each such lookup, as elsewhere, would break a test that creates a directory of the project's name there.

## Still open

[Known issues](../docs/users/known-issues.md) has a line for each, and `tests/semantics/test_wrong_verdicts.py` an expected failure.

- A power loss does not reset the monotonic clock.
- A very long recovery run from a partial state can [still be a `hang`](recovery-limits.md).
- A child that aborts on an injected fault is a bug, even if its parent expects that. This is the known case of a death outside the root.

The recovery run has the same process ID as the first start, as in a container. So a test that takes a stale PID file for a running process fails.
