# A short path for the usual step

## Problem

With tapes, a schedule of a library test costs little but its 12,000 to 36,000 steps. The design asked for a short path for
the step whose object the same thread used last, with Relacy's 0.1 µs as the mark. That mark was not reached.

## Method

The machine had a load of 30 to 50 on 32 cores that share 32 MiB of L3 cache. Alternating runs of one binary varied by a factor of 3.
So the builds ran **at the same time on one core**, which gives all of them the same interference; ratios then repeated within about 0.05.
That also makes them evict each other's lines, so it probably understates gains in computation.

A driver took evenly spaced runs of the root's children on one `TestProcess`, and hashed step counts, switch points and findings. Those hashes
were equal in all builds, on these programs and on samples of 260 test programs. Fingerprints differed for a few programs, presumably
those that use objects in libc, whose address follows the size of the runtime.

| Program | Steps | Executor |
|---|---|---|
| mutex: 8 threads; 100 times a lock, an unlock, and a load, a store and an update of their own atomics | 4,025 | memoizing |
| `counter_benchmark 8 20 0 thread` | 186 | memoizing |
| spin lock: 2 threads, 200,000 iterations each | 800,031 | `replay` |

## Results

CPU time relative to the row above, in each of two rounds.

| Change | mutex | counter | spin lock |
|---|---|---|---|
| Visits have tags of the registers and the stack top, compared 32 at a time | 0.96, 0.90 | 1.00, 1.00 | 0.98, 0.94 |
| Prefetch of the arena and of the next visits; a visit is one line | 0.95, 1.00 | 1.01, 1.00 | 0.98, 0.98 |
| `prepare_step` repeats the last choice while its inputs are unchanged | 0.98, 0.90 | 0.98, 0.95 | 0.96, 0.97 |
| Higher limits on inlining, for the whole host | 0.88, 0.98 | 0.89, 0.91 | 1.01, 0.95 |
| All four against none, measured directly | 0.90, 0.80 | 0.98, 0.88 | 0.91, 0.93 |

The last row gains less than the product of the others, which shows the noise. With all four, `concurrent_queue` cost 0.94, 0.97 and 0.97,
and `async_logger` 0.94 and 0.94, in cold runs of 200 and 400 schedules.

An [earlier attempt](cheap-steps.md) at tags gained nothing. This one also covers the stack top. Inside a wrapper such as `pthread_mutex_lock` the registers
repeat and only the stack differs, so the old search loaded every such visit of the last 256.

## Why the repeated choice is exact

It needs a last step whose choice no rule changed: the previous thread was the default, all enabled threads were choices, and no deadline was pending.
The rules are functions of the enabled set, the pending yield, the starvation check's next step, the slice extensions, the deadlines, a pending wakeup and the
step counts. The short path compares each of them. A rollback or a thread switch ends it.

## What failed

| Attempt | Result |
|---|---|
| `UNITY_GROUP` shared by `scheduler`, `model` and `detect` | 0.98 to 1.02 before the higher limits on inlining, and 0.89 to 1.00 after; one slow translation unit |
| `-flto` for the host | 0.88 to 1.01; each edit would then relink the whole host |

## What stands in the way

The wrong guess was that the scheduler's bookkeeping of objects is the cost. In the profile of the mutex program, the scheduler and the
primitives together had about a third of the time, and no function of theirs over 5%. The rest was the machine: deferred writes, the search for a tape, prefetching of
segments, and the race filter's logs. In `counter_benchmark` the scheduler had less. Most of its samples were at loads that follow a store to a new line or a load of a
stored segment. So a step costs memory traffic, and a branch that skips computation gains little. The next gain needs fewer bytes per step: reuse of the scheduler's
work for a whole run of a tape, or freeing stores and clocks that no thread can read any more.

## In alternating runs

The repeated choice alone, by the method and on the last build of [the later changes](step-instructions.md#each-change-in-alternating-runs), with `is_choice_unchanged` returning false. The last bytes of the record hashes were equal.

| Core-ms per schedule | Without | With |
|---|---|---|
| `async_logger` | 7.91, 8.03, 8.54 | 8.14, 8.03, 7.65 |
| `concurrent_queue` | 11.8, 12.8, 12.2 | 11.3, 11.3, 11.3 |

It gains 8% on `concurrent_queue`, and nothing above the noise on `async_logger` or the four cheap programs. The other three changes of this entry were not timed again.
