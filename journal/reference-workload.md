# The reference workload

## Problem

Every speed figure is measured on these programs, so they must resemble users' tests and must not
favor an executor. They were written from the scheduling rules alone, without reading the runtime.
Each needs a given schedule count and a given native cost.

## Separate options for tree size and cost

Each program has options that set its number of operations, and a last option that sets its data
size without changing any atomic operation. The tree can then be sized at about 1 ms per schedule,
and the cost by a few native runs. Sizing used stratified sampling of the tree, 100 to 850 schedules
per candidate. Against the later exact counts it was within 2% with `max_switches`, and within 17%
with the bound alone. It missed the skewed program: `failover_2` was sized at 10.0 million and has
13.6 million.

## Many threads under the bound alone

Eight runnable threads have 394,353 schedules before any preemption, which leaves no room for
operations. Rounds of two threads cost a factor of 3 each and rounds of three a factor of 13, so four
rounds of two (9 threads) leave room for hundreds of switch points. Three rounds of three left
`hazard_pointer` only 66 switch points, and that configuration was dropped.

## Skew

In any tree, late children have small subtrees, but a splitter can predict that. In `failover` the
size depends on data: a write interrupted after the first replica needs eight repair rounds, and one
interrupted just before it needs none. The adjacent prefixes `256:8` and `257:8` have 20 and
4,793,908 schedules.

## The 200 MB heap

| Version | Native CPU time |
|---|---|
| A vector per 4 KiB block | 413 ms, half of it in the kernel |
| One allocation with `MADV_HUGEPAGE` | 170 ms |
| The same, with a 1 KiB record per block | 60 ms |

At 170 ms this one program would have had 28% of the benchmark's native time, all of it in set-up,
which snapshots remove. The ratio would have been overstated. Now all twelve have equal weight.

## Bugs that need three and four preemptions

With three, two threads alternate: a hazard pointer that is validated only once. The tree has 246
schedules, so the test proves that bound 2 misses it. For four, a similar alternation among 60 steps
has a probability near 1/60^4 per PCT sample. A 2-bit reader count is used instead: any four of six
readers may be preempted, each at one of three steps. The predicted rate was 4 in 10,000, and the
measured rate 4 to 7. That three preemptions cannot suffice follows from the construction; the
8-thread tree is too large to enumerate at bound 3.

## Two errors in the native time

Both overstated the ratio.

- On 8 cores, `log_append` took 102 to 131 ms against 55 ms on one, because a failed
  compare-exchange recomputes the chained checksum. Native runs are now pinned to one core.
- Pinning through Python's `preexec_fn` replaces `vfork` by `fork`, and charged about 5 ms to each
  run. It showed because programs with no data took 6 to 9 ms. The child now inherits the affinity.

## The skew of `failover`

In `failover_2`, the root's subtrees have from 20 to 4,793,908 schedules. Its root schedules
have 18 to 38 switch points; those of the other nightly programs have 108 to 1,431.
