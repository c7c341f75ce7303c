# Spin loops

**Problem.** A waiting loop must end, and a bounded loop of loads must keep its exact schedule count.

**Exact spins** compare registers, stack and the objects used. That cannot see state in uninstrumented
code, such as `rand()`, so a thread could be disabled wrongly and give a false hang. Interposing each
such function was rejected as incomplete. Instead each spinning thread runs alone before a hang is declared.

**Spins with a counter** look like bounded loops. Version 1 made a thread yield after 128 polls. That hid
the slow path behind every longer retry loop, such as moodycamel's 10,000 polls before it blocks.

| Option | Assessment |
|---|---|
| Raise the threshold to N | Two spinners have about (4N)²/2 schedules at bound 2: 800 million for 10,000 (estimate). Not built. |
| Offer "keep polling" as a choice that costs a preemption | Cheap, but a lost wakeup behind the loop would need a higher bound than the core rules give it. Not built. |
| Run the loop speculatively and roll back | Needs a fork in `replay`, and a cache of results that cannot depend on a worker's history. Not built. |
| Let the loop run on, and remove its switch points afterwards if it does not end | Chosen. The record is still a function of the prefix, and a bounded loop gets its exact preemption counts. |

Each unbounded counting spin now costs 16,666 steps, once per thread and loop in a schedule, so fewer of its
iterations stay switch points. Schedules and `cpu_seconds` at bound 2, one run each with `--jobs 1` on a
loaded 2-core machine:

| Threads that count until a flag is set | Version 1 | 17 iterations kept | 7 iterations kept |
|---|---|---|---|
| 1 | 909, 0.07 s | 125, 1.3 s | 55, 0.8 s |
| 2 | 328,395, 23 s | 9,083, 63 s | 2,533, 23 s |

With its default of 10,000 polls, moodycamel's blocking queue goes from 16,432 schedules in 0.9 s to 1,915
in 5.9 s.

Keeping 7 iterations dropped the later slots of a loop that scans an array and also polls one stop flag, so
a new object keeps its switch point too. PCT would put nearly all its priority changes into the 16,666
steps, so it skips them.

**What failed.** A thread that polls under a mutex can be found spinning while it holds the mutex. During
its 1,024 confirmation steps, only the yield after 128 polls had let the mutex's waiter run. Without that
yield, `polling_under_mutex.c` was a false hang. Such a thread now yields at each confirmation step.

`while (!stop) operations++` changes shared data on each iteration and still waits. It has the second,
higher threshold. Two threads that wake each other and starve a third were missed at first and gave a
false hang; the check every 8,191 steps covers them.

At commit f769291, all 160 programs of `HEDDLE_RANDOM_BATCH_COUNT=32` in `test_waiting_outcomes.py` agreed with the state-space search.
