# Control schedules, clock deviations and the loop limit

## Problem

Under rules version 3, every check that failed after a stall above `max_stall` was a timing assumption. That hid a
lost update against a 5 s flusher, and a use after free behind an RPC timeout. In the other direction, virtual time
failed correct roots after 7,000 clock readings or 20,000 checks of a flag.

## Where the controls run

| Option | Assessment |
|---|---|
| In the runtime, at the end of the schedule | The replay runner has one schedule per process, and each mode would have to be a part of the memoizer's state. Not built. |
| In the executor, all in fresh processes | A test with many timed waits has one control per wait and parent, each at the cost of a replay. Not built. |
| In the executor; the first row on the memoizer, with a cache | Chosen. That control is an ordinary prefix, which all stalls of one wait share, and it decides every watchdog. |

The second and third rows change the rules of time, so they run only in `Mode::kReplay`: one replay for the trace, and
one per row. Other times shift the step numbers, for example because a heartbeat no longer wakes. The same
prefix would then preempt at another operation, pass, and hide a bug. So these controls follow a guide, as the shrinker does.

Failures on the way:

- The guided sampler finds its position from the traced steps. Without `TraceDetail::kSteps` it took no stall, every
  control passed, and the flusher's bug stayed hidden. It also ignored an entry at the first step, and entries in long loops.
- The new kinds of deviation needed a longer span head. The first encoding began with a zero byte, which ends the spans of a record.

Workers that loop until a sleeper stops them take the third control to its step limit. Only the root's control runs that far;
its result stands for all schedules. With `max_steps` as that limit, a watchdog that cancelled longer finite work gave a false bug.
The steps of that control have no alternatives, so they now count as sequential ones, of which there may be 16 times as many.

No limit tells still longer work from an endless loop. The options for a root that fails then:

| Option | Assessment |
|---|---|
| Always a bug | Reports a limit of Heddle as the program's bug. |
| Always `blocked` | Blocks every stress test whose root has a real bug. |
| `blocked` if the same check fails when the timer fires at once | Still blocks a stress test that always fails. |
| The same, unless the timer is a sleep of main or of a joined thread | Chosen. A test that always waits for a sleep uses it as its duration. |

A control with longer slices, instead of unlimited ones, would always end. It was rejected: a bug that depends on the
iteration at which a worker stops would pass in that control by chance.

## Clock deviations

A late reading and an equal reading are two kinds, and the index numbers the offers of a step, because a check and its use
are often in one step. The step that creates the first thread precedes the snapshot and cannot have children, so a reading
in it starts a new step. The alternative was to replay the whole subtree below such a deviation.

Children of the roots of `storage.toml` and `bench.toml`, against commit f811b3c: `request_timers` has 756 instead of 728, and
the other 23 programs have the same numbers.

## Loops

- A scan is recognized by a hash of the addresses that a segment accesses, which both executors compute from the same marks.
  Treating such an iteration as progress would have kept every switch point of an endless loop that fills a buffer. It
  only extends the loop, and keeps its switch points if the loop then ends.
- Readings could grow more slowly for all programs, but a loop that works for 100 ms would have about five times the
  iterations. Only the readings of a lone thread, which have no switch points, got the larger allowance.
- A test of NuRaft failed 53 of its first 227 schedules: slices that were used up beside a 50 ms wait ended a 30 s timeout, once the
  short wait was gone. A period now ends a long wait only if its slices were sized for it. None of 417 schedules at bound 0 then failed.
- PCT gave a starved thread one step per starvation check, so 300 steps exceeded `max_steps`. That thread now gets the highest priority.
- A loop that polls a `sig_atomic_t` waits for its signal at `max_step_accesses`. Splitting all long segments earlier would be
  faster for loops that also count, but would change the segments of every program.

The waiting model used to let a short clock poll expire at any time. That hid a fault in 4 of 155 programs: a 20 ms poll expired in the
root while another thread had work to do. Readings grew to 1 ms within the step before the poller yielded, and then stayed long for all
threads. A poller now yields as soon as its readings grow, and each thread has its own count.

## Time slices in finite loops

A test of spdlog led to a false "complete": beside a 5 ms sleep, main's slice ended in iteration 500 of a loop of 600, and a
checker could not be delayed until iteration 550. Three more cases have the same cause:

- The starvation check interrupts a loop after 16,381 steps, with no timer at all.
- A loop that ends within 64 steps after its slice counts as stopped by another thread, and loses its earlier switch points too.
- So does a finite scan that the other thread really stops, because the slice has let that thread run.

| Option | Assessment |
|---|---|
| Run every loop for `max_steps` / 16 steps before its slice ends | Each schedule of a stress test has up to 62 times the steps. Not built. |
| The exhausted thread stays a choice | The bug needs two preemptions, PCT renews the slice without end, and the last two cases remain. Not built. |
| The same as a free choice | Doubles the schedules of a stress test, and the new ones are long. Not built. |
| A deviation at the schedule's first switch point that pays for the thread's next preemption | Chosen: `SliceExtensions`. |

Only the finished schedule shows that a thread was interrupted, so the child is added afterwards, and other programs keep their trees.
A schedule's children follow its last entry, which is why the deviation must precede the loop. An endless loop costs one long schedule
per parent and thread: `lost_update_until_wakeup.c` has 227 schedules at bound 1 instead of 223. A finite loop has the
preemptions of its first slice twice, with and without the deviation. `sample` does not take the deviation.
