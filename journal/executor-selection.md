# When `auto` memoizes and when it replays

## Problem

Memoization starts slowly and cannot run every schedule exactly. `auto` must not be slower than `replay`,
and must not let snapshots hide nondeterminism.

## Decisions

- **Cumulative costs, not a sliding window.** A window would abandon memoization for good in the first
  subtree full of races. `auto` switches only when the memoizer's total CPU time exceeds what replaying its
  schedules would have cost, plus a warm-up of 50 replays or 0.5 s. That allowance bounds the loss. The
  constants were chosen by reasoning, not tuned.
- **The memoizer's first root is the root's second run.** A third run happens only if the two differ. It tells
  a nondeterministic program (a divergence) from an inexact memoizer (a switch to replay).
- **A dead memoizer says nothing about its batch.** Bisecting would restart and rewarm it once per level.
  Running that many schedules singly restarts it twice in all.
- **Step history is evicted per depth.** The tree walk runs several siblings before their subtrees, so with one
  least-recently-used list the first subtree's leaves would evict the other siblings, and their children would be
  compared only with the root. Whole steps are kept instead of hashes, so a divergence can say what was expected.
- **Symbolization is cached twice**, by address and by whole finding, because most schedules of a buggy
  program may fail alike.

## Overhead

`perf record` of `heddle run --jobs 1` on 4 threads with 12 atomic operations each (359,704 schedules), on a
loaded 2-core machine: 12.9 us per schedule in the test process, and 3.1 us for the executor, tree walk,
encoding, storage and verification together. A shared-memory channel in place of the socket could save only
a part of those 3.1 us, so it was not built.
