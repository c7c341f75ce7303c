# Long tests, bounded spins, clock loops and kernel threads

Of 1,726 cases of ten real projects, 361 were blocked in their root. These are the decisions behind the rules that unblock them.

## Long tests

A root with 4 million steps was blocked at `max_steps`. A higher limit for all schedules would make each hang 64 times as costly.
So the higher limit applies only if the root uses a quarter of the first. The runtime cannot know that, so `TestProcess` runs the root when a schedule first
reaches the limit, and restarts the process with `is_long_test`. The flag has no effect below `max_steps`, so a record does not depend on when a worker learns it.

Whether the threads only spin or poll is checked once, at the first limit. A check at each later step would sooner or later take a contended lock for a livelock.

The factor is 64, since stress tests with a million iterations have tens of operations in each. A step under `replay` cost about 1.2 µs under load.
Schedules of over 262,144 steps in such a test are replayed: the first version memoized a million steps of each before it gave up.
From `max_switch_step` on, no store history is kept, since no stale read can be offered.

## Bounded spins

A loop of over 128 polls keeps its last `max_loop_iterations` iterations, and its first seven, where the rule asks for `max_loop_iterations`. Sites are recorded only from the
seventh poll of an object on. Recording every poll would slow all programs, and inferring the earlier iterations from counts could remove switch points
of code before the loop. Three threads that each spin up to 1,500 times have 1,965 schedules at bound 2; they had 109,245, and have 1,461 with three spins.

A write after the last poll used to count as a write in the loop, which kept all switch points. It now counts only if another poll follows.

`rdtsc` enters guest code that makes a request, as `syscall` does. It writes `rax`, so that register carries the return address, and the translator needs no new kind of operation.

## Bounded loops of clock readings

Readings grow so that `while (now() < deadline)` ends. A loop of 4,100 readings therefore took seconds, and a test of the clock's overhead failed in its root.

| Option | Why not |
|---|---|
| Slower growth | Any geometric growth fails at some count, and each wait costs more. |
| Equal readings, to see whether the state repeats | A test that readings increase strictly would fail. |
| Finding a counter in the registers or the stack | A wait with a counter looks the same. |
| **Short readings after 128 ms of one step's loop** | Chosen. Shorter waits cost what they did. |

A longer wait costs 62,500 more readings, once per thread and schedule: `busy_wait_outlasts_watchdog` went from 153 to 272 ms per schedule, in one run each.
A bounded loop of more than 62,500 readings, or one with a visible operation in each iteration, still takes too long.

## Timers and Linux AIO

Both need something that acts while the program's threads wait. A thread of the kernel model does that with the existing rules: stalls move an expiration to any step,
the choice of a thread orders completions, and the race detector checks buffers. A new kind of choice would have changed the chunk format.

As an ordinary thread, the timer would give a false bug: after `setitimer(1 ms); usleep(2 ms)`, a stall could end the sleep before the signal. So it is the only
choice while it is enabled, no stall passes its deadline, and the interrupted thread stays the default. It adds no free switch.

Buffered AIO runs inside `io_submit`, as on Linux. Otherwise a test that polls once for the completion would fail only under Heddle. A worker
is reused, so its clock carries edges from earlier requests to later completions, which can hide a race between their submitters.

## Checks on real projects

All were built at `-O1`, and ran on a loaded machine.

| Project | Result |
|---|---|
| canonical/raft: 111 cases of its libuv backend on files, roots only, with `RAFT_TMP_EXT4=/tmp` | 107 pass, among them those that skip themselves for another file system. Two need `/proc/sys/fs/aio-max-nr`, one `/proc/1/root`, and one looks for `/abcdef`. |
| mimalloc's `test-api` | Past the `/sys` path, it was blocked by an `mmap` hint at 2 TiB, which is now ignored. Its root then ran for more than the 25 s that it was given. |
| Abseil's `Mutex.*`: 34 cases, roots only, 40 s on two cores | 18 pass, one is blocked by a timeout that ends during work, and the deadline left 15. A long root holds a core for up to a minute. |

Three Abseil cases at `max_switches = 1`, in single cold runs on one core. All schedules but the root were memoized.

| Case | Schedules | Core-ms per schedule | Native ms |
|---|---|---|---|
| `LockWhen` | 185 | 17 | 3.7 |
| `MutexReaderDecrementBug` | 339 | 21 | 2.8 |
| `CondVarWaitSignalsAwait` | 101 of about 6,200 | 213 | 4.1 |

The aim was 3 native runs. In the last case 91,593 of the root's 92,702 steps are one poll, and each still costs a request and a cache entry, mostly in the machine.
The next step is to let the guest repeat an unchanged poll up to a budget without a request, and to count those steps at once. The budget must end at a prefix entry
and at the limits of the loop rules, and the fingerprint must not depend on where it ends.

Two threads that take a spin lock a million times each have 400 schedules of 4 million steps at `max_switch_step = 12`. One takes about 5 s and 1.1 GB under load.
If the root alone exceeds the undo log, the memoizer is not tried at all.
