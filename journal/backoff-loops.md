# Skipping the idle iterations of backoff loops

## Problem

A schedule of Abseil's `Mutex.LockWhenGuard` cost 3.4 to 11.6 native runs, and the target is 3. [Earlier work](step-instructions.md) had made its steps cheaper, and concluded that it
needs fusion across thread switches. The profile was flat again: no function had over 12%.

A list of the root's bursts showed the cause instead. One thread holds the mutex while it measures the TSC frequency, which sleeps for 1 ms and then 2 ms. Ten others each poll
for 768 steps, yield, sleep for 10 µs and start again. That is a spin by the core rule, since the state repeats. But the spin detector compares only the last 256 arrivals.
So these loops ran for 250,000 steps, and time slices then cut them into 1,500 bursts, mostly of 16 or 129 steps, which are too short to fuse. The root had 340,939 steps.

## Options

| Option | Assessment |
|---|---|
| Fusion across thread switches | Changes no record, but would need about 50 ns per step over all steps, against 145. Not built. |
| A window of 1,024 arrivals | Tried: 31,504 steps. But only 3% of them were fused, since fused arrivals must not repeat, and a schedule cost 84 ms. Abseil's other backoff mode has 5,000 iterations. |
| Disable such a thread at its sleep, with a summary of its objects | Needs its own version of the rules for granted iterations, obstruction and confirmation, and could declare a false hang. Not built. |
| **Skip time, and disable nothing** | Chosen. It acts only when no thread is enabled, and only moves deadlines. |

[The rule and why the rest of the schedule is the same](rules-version-6.md#backoff-loops) are with the other rules. **It removes schedules, so it is no speed-up.** The verdict names `max_loop_iterations`,
and a value above the loop's iteration count turns the rule off. Loops of under 256 steps per iteration are unaffected.

## Results

All runs had one job on a loaded core. A native run is the median CPU time of a plain `-O1` build, with its start-up; for this case that was 5.3 to 8.6 ms.

| `LockWhenGuard` at one switch | 01fa1c0b | d8c1cc2e |
|---|---|---|
| Steps of the root | 340,939 | 55,303 |
| Schedules | 109,394 | 25,290 |
| Core-ms per schedule by `heddle estimate`, three alternating runs | 42, 46, 48 | 3.9, 14.0, 3.9 |
| The same in native runs, measured after each pair | 7.1, 8.8, 9.2 | 0.7, 2.7, 0.7 |
| One run of the whole tree | About 1.4 core-hours by those estimates | 172 s: 6.8 ms each, **0.8 native runs** |

All 118 concurrent cases of Abseil that are no stress tests then ran for up to 6 s each from a cold cache. The median was 0.6 native runs, and 116 took at most 1.6.
`MuTime` and `CVTime` took 4.8 and 3.3 in that window, which had only about 200 schedules. Their whole trees took 1.2 and 0.65.

## Checks

- `test_backoff_loops.py` compares ten kinds of loop with and without the rule: the times at which they end, and their counters. It detects each of the seven seeded defects.
- 32 random pairs of those loops, with 19,000 schedules at one switch, had equal records under `auto` and `replay`, with both compilers and both memory models.
- The argument has had no independent review. As for spins, it does not see a counter in uninstrumented code. Such a loop's iterations are skipped without counting.

**Wrong guess:** the run without the rule was meant as the reference for all durations. It differed by 50 µs after 55 iterations of a lone poller. The reference was the wrong one:
after 16,666 polls the rule for waiting loops ends the next deadline in the middle of an iteration.

## What it does not help

A loop with a counter of attempts, a clock reading or a growing sleep has no idle iteration. Nor is anything skipped while another thread works, which is the state of `libraries.toml`.
What stands in the way there is [unchanged](step-instructions.md#what-stands-in-the-way-of-a-third).
