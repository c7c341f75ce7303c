# Time in clock order

## Problem

In rules version 2 a sleep was a yield, and a timed waiter was always enabled. A 5 s sleep could end before
a 10 ms timer, and a timeout of an hour expired at bound 0, so correct tests failed at `root`. Deferred
timeouts had been added to undo part of that, and grew exponentially with the number of waits.

A sleeper is now blocked until its deadline. The hard part is when time passes while other threads can still
run. Two common tests look alike for their first thousands of steps:

- Workers loop until main wakes from a sleep. The sleep must end soon, or the tree has millions of schedules.
- A worker does long finite work under a watchdog. The watchdog must not fire, or the root is a false bug.

## Options

None of the first four was built; the counts are estimates.

| Option | Assessment |
|---|---|
| End the earliest deadline after about 100 steps | Small trees, but a watchdog fires in any ordinary test, and `wait_for(500ms)` never succeeds. |
| End it after 100,000 steps | Safe for watchdogs. Two looping workers have 5 billion schedules at bound 2. |
| Count skipped time as a stall | Every failed check of a test with looping workers would be a timing assumption, so its real bugs would pass. |
| Double the period with each deadline | 100 short sleeps beside a worker never end. |
| A slice per thread that is proportional to the remaining time, and switch points removed afterwards | Chosen. |

Slices are per thread because ordinary tests have many threads with few steps each, which then never reach
the rule. Rereading an unchanged atomic is the sign of a stop flag, and shortens the slice 125 times, but
only beside a sleep: a long timed wait is usually a watchdog.

Switch points are removed only with evidence, at the end of the schedule, that the wakeup ended the loop.
Removing them at every expiry would have hidden most of a finite loop of 3,000 steps whenever main polled for
its end with a sleep.

## Faults of the first design

These were found by working through examples.

| Fault | Remedy |
|---|---|
| A slice ends inside a critical section. The other workers block, the deadline ends, and they have done no work. | Each exhausted thread runs some final steps, and a thread that becomes enabled takes over. |
| A poller is exhausted, another thread sets its flag and blocks, and the watchdog fires before the poller reads the flag. | The final steps start anew after any other thread has run, and a change revives its pollers. |
| 2,000 ticks of a 1 ms timer, at 1,000 steps each, pass `max_steps`. | The minimum slice shrinks. |
| A spin of 10,000 polls is cut by a 1 ms sleep, so the code that parks is never reached. | A thread that only polls gets the limit for waiting loops, whatever the deadline. |
| Clock readings take up to 1 ms, so 10,000 log lines fire a 10 s watchdog. | Readings slow down as they approach the end of a long wait. |
| Counting those readings as stalls turns all later failures into timing assumptions. | They count only under ineffective yields. |

A test found one more. A thread polled the clock as a watchdog of 8 s while another slept for 5 s. The readings
stopped at the sleeper's deadline, but their size kept doubling in the background, so one preemption of the
woken thread let 67 s pass, and the watchdog was a false bug. A wakeup now resets the size, and a reading is at
most a 32nd of the elapsed time.

The state-space oracle found three faults that the examples had missed:

| Wrong verdict | Cause | Remedy |
|---|---|---|
| A sleeping poller was `blocked`, and no hang. | libc's cancellation point writes the thread descriptor, which counted as a shared write. | The descriptor is libc's data. |
| A polled watchdog fired in the root. | The size of a reading doubled with each reading of a step, so 40 of them took seconds. | It doubles with each 64. |
| The same, in a loop with a counter. | The write kept the clock from counting as polled, so the loop never yielded. | A long reading in a loop of polls yields. |

## Long tests

Whether a schedule that passes a limit is a hang depends on the root. Giving the other schedules four times the
root's limit needs no knowledge of the root, but makes every hang four times as expensive. Instead the runtime
reports which limits a schedule approaches, and the executor, which always has the root, decides.

With the larger limit for steps with one enabled thread, the commonest hang, a counting spin that nobody ends,
cost 16 million steps per schedule. Such a loop is therefore still cut at `max_steps` outside the root.
