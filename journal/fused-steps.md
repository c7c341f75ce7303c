# Fused steps and cheap polls

## Problem

A schedule of Abseil's spinning mutex tests cost 4.6 to 52 native runs, and the target is 3. Nearly all of its steps are polls of a bounded spin. Each has another
value of the loop's counter, so each is a segment of its own, with a lookup, a stack hash and a pass through the model. A stress loop of 4 million steps took 3.9 s per schedule.

## Options

| Option | Result |
|---|---|
| Fewer iterations for a bounded spin | Changes what the program computes, and its records. |
| A cheaper single step | [Its profile is flat](skipping-steps.md). |
| Many iterations as one memoized segment | Chosen. The [manual](../docs/contributors/executors.md#fused-steps) has the design and why it is exact. |

Fusion speculates: it runs the iterations first, and lets one more iteration of single steps confirm them. A failure repeats the schedule.
That keeps the model free of special cases, since only the confirming iteration passes through it.

## Each technique by itself

The builds with and without a technique ran at the same time on one core of a loaded machine. Times are warm core-ms per schedule from `profile_steps`, for 8 children of
the root. The hashes of their records were equal in all builds.

| Build | `CondVarWaitSignalsAwait`, 62,529 steps | `MutexTimeoutBug`, 77,290 steps |
|---|---|---|
| All techniques | 3.0 | 16 to 22 |
| Without fusion | 32 | 47 to 49 |
| Without adding the counters of steady polls at once | 7.5 | 24 |
| Without the short path for yielded threads and pending deadlines | 14 | 32 |
| `replay` | 115 to 123 | |

- The stress loop takes 700 to 890 ms cold, and 50 to 90 ms warm.
- `xrstor` at each entry to the guest took 305 TSC ticks. It is skipped if `xgetbv(1)`, at 34 ticks, shows no state in use. The cold stress loop took 1,100 ms before, in runs that were not simultaneous.
  Warm schedules do not change.
- Fusion gains nothing on `libraries.toml`: 13.9 against 13.7 core-ms for `async_logger`, and 34.0 against 34.7 for `concurrent_queue`, although a quarter of the latter's steps are fused.
- [Omitted stack hashes](../docs/contributors/executors.md#omitted-stack-hashes), in `predict_suite`: `async_logger` 0.97 and 0.97 of the time, `concurrent_queue` 0.86 and 0.98, `mpmc_ring_3` 0.97, `seqlock_2` 0.93.

## Whole runs

`heddle run --max-switches 1 --jobs 1` from a cold cache, against the median CPU time of 7 native runs. With the machine's load, that native time varies by a factor of 2.

| Case of Abseil's `mutex_test` | Deadline | Schedules | Core-ms each | Native runs |
|---|---|---|---|---|
| `CondVarWaitSignalsAwait` | 8 s | 1,143 | 6.8 | 1.1 |
| `MutexReaderDecrementBug` | 8 s | 339, complete | 6.4 | 1.2 |
| `TestReaderOnCondVar` | 8 s | 222 | 33.9 | 1.3 |
| `LockWhen` | 8 s | 185, complete | 9.6 | 2.6 |
| `CondVarWaitDeadlock.Test/3` | 8 s | 327, complete | 15.0 | 3.3 |
| `MutexTimeoutBug` | 8 s | 644 | 11.9 | 2.0 |
| | 45 s | 3,637 | 12.2 | 1.5 |
| `MutexReaderWakeupBug` | 8 s | 218 | 30.9 | 4.1 |
| | 45 s | 3,922 | 11.4 | 1.5 |
| `LockWhenGuard` | 8 s | 108 | 70.7 | 10.4 |
| | 45 s | 2,081 | 21.2 | 1.8, or 3.1 with the native time of the row above |

About 15 further cases took 0.2 to 2.7 in an earlier run. `LockWhenGuard` has 24,000 steps outside loops, and about 900 loops that are too short to gain much.
In the first 12 s of the last two cases, clearing new pages takes 11% of the time. `StepSites::list_repeated_steps` takes up to 9%, since each loop scans the other threads' steps too.

## Exactness

`test_fused_steps.py` with `HEDDLE_RANDOM_BATCH_COUNT=80` compares 1,520 random loops under `auto` and `replay`, with both compilers and all optimization levels. No record differed.
The tests detect each of the 12 seeded defects. The argument has had no independent review.

## Clock waits without a counter

A bounded loop of clock readings gets short readings, so that it takes no seconds of virtual time. A wait for the clock got them too, tens of thousands of them.
`CounterProbe` ends them after 25 if nothing but the time changes between iterations. This is a change of the rules, not of the executor: `clock_pollers_end_in_order` has 114 schedules instead of 90.
A replayed schedule of `bug_before_clock_poll` takes 20 ms instead of 72.

## What failed

- The first probe compared readings 60 apart, with no long reading between them, and never fired.
- The machine first required equal registers in all iterations before it compared stacks, so Abseil's loop of three steps was not fused.
- Several seeded defects went unnoticed at first, because another guard or the compiler's optimization hid them. A defect that fuses a true spin cannot be observed at all: the next arrival fails the schedule.

## What is not fused

Loops over mutexes, and loops whose stores keep a history, as `long_finite_loop.c` has. A third of that test's time was the linear scan in `AccessLog::compare_with_range`.

## In alternating runs

By the method and on the last build of [the later changes](step-instructions.md#each-change-in-alternating-runs), with and without `enable_fusion`. The last bytes of the record hashes were equal.

| Core-ms per schedule | Without | With | Ratio of the medians |
|---|---|---|---|
| Three threads that spin 1,500 times before they sleep | 1.01, 1.05, 0.788 | 0.137, 0.138, 0.161 | 0.14 |
| `concurrent_queue` | 14.8, 15.8, 15.0 | 11.3, 11.3, 11.3 | 0.75 |
| `async_logger` | 7.14, 7.59, 7.27 | 8.14, 8.03, 7.65 | 1.11 |

`concurrent_queue` gains only since fusion goes on while the starvation check is suspended. `async_logger` was cheaper without fusion in all three rounds.
