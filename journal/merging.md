# Merging: by state or by trace

**Problem.** A memoized segment still costs its pages, and a program with scattered writes overflows the
cache, so equivalent schedules ran again.

**Merging suffixes by state** was the plan. It was not built: two schedules reach the same state only
after the preempted thread has caught up, which is late, and the state would have to include the
detectors' history. **Merging by trace** predicts the whole schedule from recorded events and needs no
guest memory. The scheduler itself runs, so fairness, time and spins need no encoding in a hash.

CPU time of the test process per schedule, one worker, at most 30 s per program, one run each:

| Program | Memoized | With merging | Merged schedules |
|---|---|---|---|
| 1M random updates of a 128 MB table | 87 ms | 7.3 to 13.7 ms | 92% |
| 200,000 insertions into a `std::map` | 271 ms | 156 ms | 78% |
| `log_shipping` | 409 µs | 152 µs | 81% |
| `commit_index` | 290 µs | 168 µs | 81% |
| `deduplication` | 93 µs | 57 µs | 77% |
| `work_stealing` | 212 µs | 227 µs | 80% |
| `log_append` | 2.80 ms | 2.79 ms | 42% |

The first two rows cover different numbers of schedules in their 30 s, so start-up weighs differently.
The figures precede the corrections in [executor-review.md](executor-review.md).

**The policy.** A threshold on the cost of an executed step failed: when nearly everything merges, the
few executions are cold and look costly, so merging stayed on for 8 threads x 20 operations without work
(35 to 54 µs per schedule against 30 to 34). The policy now pauses merging and compares the two costs.

**The first soundness argument was wrong.** It took equal vector clocks and replies to imply equal
memory. A review by reading found five ways to a false pass, such as two unordered atomic stores followed
by a plain read. The differential tests that existed then had all passed.

**Removed.** A prediction skipped the detector, so certification had to restate each of the detector's rules, and
that gave three more false passes. Red zones, scopes and the kernel model would each have needed another rule. The
code is in commit 27a20d6, under src/runtime/merge. [Constant-cost hits](constant-cost-hits.md) replace most of its
gain. What it alone had is a small memory of whole orders; see [running ahead](running-ahead.md).
