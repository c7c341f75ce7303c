# Snapshots: fork or an undo log

**Problem.** A shared prefix should run once, at a cost that follows the memory dirtied.

`experiments/snapshots/restore_cost.cpp` dirties 32 random lines per schedule, on one core of an AMD EPYC VM:

| Heap | `fork` per schedule | Undo log |
|---|---|---|
| 1 MiB | 479 µs | 0.6 µs |
| 200 MiB | 17,581 µs | 3.8 µs |
| 200 MiB, huge pages | 1,828 µs | 2.6 µs |

**Decision.** An undo log of lines, with whole pages replaced by pointer. The translator already knows
each segment's writes, so no page protection is needed. `fork` stays as the reference executor.

**Wrong guess.** A restore that follows the dirtied memory was thought to make the heap size irrelevant.
But `hazard_pointer` frees a 200 MB block at exit, and the race filter visited its 50,000 pages in every
schedule. With runs of pages as intervals, the program went from 1,385 schedules in 4 CPU-seconds to all
29,793 in 3.1.

**A bug that followed from line granularity.** crtbegin's destructor, run by the guest at exit, sets one
byte in the runtime's `.bss`. The same line held the flag that turns system calls into signals, so a
rollback set it while the host ran. The runtime is now linked without start files.
