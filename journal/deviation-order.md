# Several deviations in one step, and deviations before the first thread

## Problem

A prefix listed the deviations of one step by increasing kind, one of each. A test that fails only after two equal
clock readings was therefore "complete". So was one that needs a deviation before the first thread creation, since all
schedules shared those steps.

## Order within a step

| Option | Assessment |
|---|---|
| End a step that has deviated before its next offer | Not built. It adds switch points, and `rdtsc` and allocations cannot end a step. |
| List the deviations in the order in which they take effect | Chosen. Neither the key order nor the chunk format depended on increasing kinds. |

Heap reuse takes effect before it is known to be possible. It used to count as the step's last deviation, but it can change
whether the later offers exist at all. It is now taken tentatively, at the start of the step or after another deviation,
and revoked if the rest of the step allocates nothing.

## Before the first thread

| Option | Assessment |
|---|---|
| Take the snapshot before the first offer | Not built. One call in the setup that cannot be memoized would send every schedule to `replay`. |
| Keep the snapshot, and replay the schedules that deviate before it | Chosen. The root's record lists the offers of the shared steps. |

Test frameworks read the clock, so a test with one thread now has several schedules. "Nothing ran concurrently" therefore
counts only switches and stalls.
