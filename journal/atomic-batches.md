# Batches at the end of a very long schedule

**Problem.** Concurrency Kit's stress tests, and Abseil's, have 50 to 500 million atomic operations. On a loaded machine a step of such a root cost about 0.8 µs and 60 to 150 bytes.
Four that were watched had not ended after 45 s, and held 2.7 to 8 GB, on their way to being blocked at 64 times `max_steps`. 68 of Concurrency Kit's 104 roots take over 3 s.

| Option | Verdict |
|---|---|
| A higher limit | Minutes and tens of gigabytes per schedule. Not built. |
| Cheaper steps | The profile is flat: no function has over 12%. Fusion needs a loop of at most four operations, and the memoizer. |
| A loop in the host that skips the rules | Entering and leaving the guest is a quarter of a step, so about 4 times faster by that profile. Not built. |
| End the schedule and call it a pass | The test's final checks would never run. |
| **The guest executes the operations itself** | Chosen. About 90 ns per operation in inline assembly, and memory stops growing. |

The test is in `heddle_leave_guest`, which translated code does not include, so other schedules pay one comparison per request in native code.
That is also why a monitored program has no batches: its schedules must run in the translator too.

Batches start 8 times `max_steps` after the first thread creation. A test of a few million steps thus keeps all its checks, and so does a long set-up in one thread.

## What failed on the way

- **Detectors on, with a total order between steps.** That hides races and keeps memory errors. But a race before the batches makes a second run with watched pages, which unwinds at each access,
  and a lock node on a stack makes every segment unwind. Unwinding was over half of the time of `ck_mcs` and `mpmc_push`. The detectors are now off, and the verdict says so.
- **A yield when a batch is full.** It often fell inside a critical section, and the other thread then spent 94% of the time in an exponential back-off. A full batch now ends with an ordinary step.
- **A yield after 32 polls.** A fair lock hands over at each acquisition, so the polls were nearly half of all operations. It is now 8.
- **Locating each yield's loop** was about a fifth of a barrier test's time.
- With a low `max_steps`, the memoizer was still running when batches began, and its root differed. It now gives up there.

## Results

41 of Concurrency Kit's roots and 17 of Abseil's end in batches, in 15 s to 4 minutes each for both runs of the root. Five of Abseil's were cut at `max_steps` as "only polling",
since the waiters of a contended lock do poll all the time; a change of any atomic now counts as progress. The price is that a root which polls a lock and a counter forever is blocked later.

## Still open

- Memory grows by about 100 bytes per step before the batches, and for tests that only use mutexes. Three of SQLite's roots and two of Concurrency Kit's pass `memory_limit_mib`.
  Reusing the replaced entries of the page histories took a loop of 4 million mutex steps from 667 to 297 MB of page faults, and one of atomic additions from 682 to 502 MB (one run each).
  SQLite's accesses rarely replace an entry. Its growth is those entries and their masks in equal parts, and needs a compaction that drops the entries which newer ones cover together.
- Time slices take at most a quarter of `max_steps`, so a watchdog of 60 s fires during a second of work. That blocks five roots of the fourteen projects.
- Two roots of Concurrency Kit, two of liburcu and one of mimalloc still pass a step limit. Whether they end was not established.
- A root runs twice, to confirm it.
- A single thread has no batches, so `ck_pr_bts` takes 93 s. `ck_pr_bin` is cut as "only polling" while it ORs bits that are already set.

Batches have no figure from alternating runs. They are a rule, so a build without them has other records, and blocks the roots that they are for.
