# Control schedules excused ordinary bugs

Independent testing of the verdicts found three cases. Each was "complete, no bugs" with a timing assumption, and one variant of the second was a false bug.

| Find | Cause |
|---|---|
| A lost update after a timed load | The guide found an entry by object and count. The control had fewer commits, never took the preemption, and nothing checked that. Entries after step 131,072 or before the first thread were not mapped at all. |
| A timer hands off to a flusher | Only the woken thread saw the time, so the flusher read an earlier time and skipped its check. Another failed check counted as the original one. |
| Any failure after a poll of the clock | The poll has no entry, so its first control was the failing prefix itself. A short stall after it had the same effect. |

## Fix

`ControlTracker` identifies a step by thread, call stack and count, and reports missed entries and how far the failing thread came.
A missed entry is decided by the ancestor without it. A poll has no first control. What stays undecided is `blocked`. docs/users/time.md has the rules.

Options that were rejected, by reading:

- A clock offset that follows happens-before gives `lease_beside_timestamping_timer.cpp` a false bug, since main takes the timer's mutex. It follows wakeups instead, and
  a run in which all threads see the time from the start of the wait decides the doubtful cases.
- The rule "takes every entry", read literally, blocks or fails a correct test with two timers: a stall of a 1 h timer makes a 10 s watchdog due, and a switch to that
  watchdog cannot be taken once the time is hidden. Entries from such a timeout on are optional; the watchdog's own stall is explored and judged.
- The rule "repeats the failing thread's steps", read literally, does the same to `if (now() > expiry) { ++count; abort(); }` and to GoogleTest, whose failure path
  locks a mutex. Only the last read of a shared object is required, and the third run does not require it after time that an entry has paid for.

## What remains

A check that runs only if time has elapsed between two readings, in a thread other than the stalled one, looks like a lease, and is a timing assumption if the first
reading follows the start of the wait. The first control still accepts any failed check, as the rules say: a cancelled test often fails an earlier check.

## Cost and tests

A failure after a long stall that the first control does not decide takes two to four replays, where it took two. No tree changes.
tests/semantics/test_control_fidelity.py, and four cases in tests/regressions.
