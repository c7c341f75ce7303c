# Slow time for servers whose work is finite

**Choice.** If the root schedule suffers from time that passes while threads work, the executor repeats it with 4 µs for every step. If that helps, all schedules of the program have that time.
[The rules](../docs/contributors/scheduling-rules.md#time-slices) have the conditions.

## Problem

With [commands](commands.md), 17 of NuRaft's roots were blocked because no control schedule showed whether their failed check was a bug or a timing assumption. The guess was that the controls were too weak.
A log of the time jumps showed another cause. NuRaft's reaction to a heartbeat takes over 1,000 steps: it rereads its log level, takes locks, and reads the clock for each line of its log.
Those are the three signs of a loop that waits for a time, so such a reaction cost up to 100 ms, and 100 appends cost 8 s. Servers then lost their leader.

## Options

These are roots of the 20 cases that failed or were blocked then, with `max_stall = "unlimited"`.

| Change, for all steps | Roots without a failed check |
|---|---|
| No deadline ends while a thread works | 13 |
| Locks are no sign of a loop, and readings count anew whenever all threads are blocked | 4 |
| Neither locks nor flags are a sign, and readings stay short | 18 |

So all three signs matter. Dropping them for every program would make a stress test that loops until `sleep(1)` ends about 125 times as long, so the choice must be per program.

| Who chooses | Verdict |
|---|---|
| A better classification of the failure | It would leave the root a timing assumption, with the rest of the test unexplored. |
| Each schedule, once it has seen an interrupted thread become idle | The first jumps already break tests, and stress tests with several rounds would grow. Not built. |
| An entry of the prefix | It would use up one of `max_switches`. Not built. |
| **The root, as for long tests** | Chosen. An executor runs the root first anyway. `heddle replay` of another prefix runs it once more. |

Slow time starts only once all threads have been blocked. A single batch under a timeout therefore stays `blocked`, and a stress test that never idles needs no second root.

| Version | Cases of NuRaft with a verdict | With a failed check among them |
|---|---|---|
| Commands alone, with a stub for `addr2line` | 112 of 131 | 4 |
| Slow time for `max_steps` / 8 steps after each idle moment, if over 1 s had passed | 122 of 130, without the longest case | 4 |
| Until three quarters of `max_steps`, and also for a root that fails after less time | 125 of 131 | 2 |

A slice that was sized for a deadline a few microseconds away could also end the next one, up to 1 s later. A test with periods of 100 and 150 ms showed that, and slow time forbids it.

### A loop that reads the clock until a deadline

The first version took `while (now() < end) ++counter;` for finite work if it followed a sleep and lasted over a second: in slow time it ends too, by readings of 1 µs that
counted as no work time. Every schedule then had millions of readings. Seed 11 of `test_waiting_outcomes.py`, which CI does not run, showed it: e407710 completed its 122 schedules in 2.7 s, and this version
ran 4 in six minutes. Counting those readings as work time would leave a loop of exactly one second on the threshold, and a loop of a minute would make the second root run 60 million readings.
So slow time ends after `max_steps` / 4 readings, and such a root counts as having long work.

## The 87 cases

An earlier count had 87 cases that start a process. The projects now have 124 such cases, which include those. These are root schedules with the default settings:

| Project | Cases | Pass | Finding | Blocked |
|---|---|---|---|---|
| NuRaft | 109 | 88 | 16 | 5 |
| liburcu | 9 | 9 | 0 | 0 |
| LevelDB | 6 | 6 | 0 | 0 |
| All | 124 | 103 | 16 | 5 |

That count does not name its 87, so **at least 82 of them reach a verdict**. The five are long tests, whose roots outlast slow time. With `max_steps = 8000000` and a stub for `addr2line`, all five reach one.
The real `addr2line` works, and reads the 33 MB of the executable for each frame. NuRaft's 131 roots took 7 minutes on three loaded CPUs.

## NuRaft's findings

They are model-labelled, from the sources; NuRaft was not run natively. None of the races is false.

| Finding | Cause |
|---|---|
| `test_common.h:582`, `logger.cc:200` | Several threads call `localtime` and `gmtime`. |
| `logger.cc:1133`, `logger.cc:666` | A thread still logs while main destroys the logger or its manager. |
| `raft_functional_common.hxx:69` and `:132` | The test's state machine uses its map of commits without its lock. |
| `handle_user_cmd.cxx:162` | `flip_learner_flag` writes `config_changing_` without the server's lock. This one is in the library. |
| `asio_service_test.cxx:235` and `:1740`, `custom_quorum_test.cxx:1064` and `:1251` | A callback and main share a plain variable, ordered only by a sleep or set after the signal. |
| `raft_functional_common.hxx:158` | Two threads create and free one snapshot context; the locking was not traced. |
| A failed check in "mark down without advancing heartbeats", and a use after free on that test's error path | It passes with `max_steps = 8000000`, so time that passed during work causes it. That time is within `max_stall`, so it counts as a bug. |
| A failed check in "init options" | It remains with more steps, and was not analysed. |
