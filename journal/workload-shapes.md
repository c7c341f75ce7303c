# Costs that the benchmark programs do not show

**Problem.** Both benchmark suites had guided tuning. To find what they miss, one skeleton (8 threads, 3 work
items each, 30 to 170 ms natively) got 33 kinds of work. A driver ran a few CPU-seconds of its tree at bound 2
with two switches, directly on the runtime. The figures are single runs on loaded cores, warm-up included.

Most kinds cost under 1 ms per schedule. These did not:

| Work | Before | Cause | Change | After |
|---|---|---|---|---|
| `ostringstream` with doubles | 957 MiB, then replay | libstdc++ calls `pthread_once` per number, and each request ends a segment | A thread remembers the initializations that it has acquired | 0.44 ms |
| 19,200 exceptions | 78 to 346 ms | The same in libgcc, and two happens-before requests per handler | The same, and no requests for an exception with one owner | 3.4 ms |
| 12,000 buffers of 64 KiB | No schedule in 15 s | Each run of pages was compared with all unordered runs | Superseded runs are dropped, and each list has its extent | 24 ms; each allocation still ends a segment |
| Random lookups in 64 MiB | 76 ms | Walking each page's list of histories | A thread's first access to a page skips the list | 24 ms |
| 20,000 atomic loads after the joins | 47 ms | Merging stayed on for 1,024 schedules without a hit | Long schedules count several times | 23 ms |
| Threads interleave the elements of 4 MiB | 41 ms | Intersecting masks line by line | A vector loop for full pages | 35 ms |
| 48,000 clock readings | Most schedules were missing | Nine readings in one step counted as a waiting loop | Steps are counted instead | Correct, at 44 ms, as under replay |
| 24,000 fences | 12 ms | Each ends a segment | None | |
| A new `unordered_map` of 10,000 strings per item | 18 to 22 ms | Applying scattered writes | None | |
| Gathers, `MADV_DONTNEED`, file writes | Replay | Outside the snapshot | None | |

The first plan for `pthread_once` remembered only the object's address. An object that is reset and
initialized by another thread would then have given a false race, so a completion count is compared too.

**Not built.** Running atomics without a request while only one thread is left would make a long final
verification one segment. It would need a second implementation of step counts, fingerprints and spin detection.
