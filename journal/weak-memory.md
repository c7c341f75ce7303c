# Weak memory and the Choice type

## Problem

Atomics ran sequentially consistently, so a memory order that was too weak showed only as a data race.
Relaxed message passing through two atomics and a missing store-load fence both passed. The prefix could
name only threads: a failed weak compare-exchange was "thread 255" at a step of its own.

## How a deviation enters the tree

| Option | Judgement |
|---|---|
| A step of its own, as for thread 255 | Step numbers would depend on which stores are visible, and the test vectors would change. |
| One prefix entry for a thread and its deviation | An entry would cost 0 to 2 preemptions, which the passes cannot express. The parent also cannot know the deviations of a thread that it did not run. |
| Several entries at one step, by ascending kind (chosen) | `7:2,7:stale0` is a child of `7:2`. Each entry costs at most one. |

A span of switch points got a kind instead of a second list. A deviation splits the span of threads
around it, which costs about three bytes before compression. In return, the child cursor, the walk
checker, the verifier and the estimator kept their logic. Stored end keys contain the value 256, so
that value sorts above the deviations, whose codes start at 512.

The runtime learns of deviations while a step runs, since some exist only after the step's code. A
forced deviation that nobody offers is a divergence.

## The model

Guest memory holds the newest store, and the default reads it. The spin detector, futexes and plain
accesses therefore need no history. A load whose newest store happens before it costs one comparison
of times. A store takes one node from the undo log's arena, and shares its vector clock with the object.

The total order of `seq_cst` operations is the order of execution. An exact check would search a graph
for cycles at each load; this one compares fence numbers. It can miss outcomes, but allows no wrong one.

Wrong guesses:

- **Acquire and release would do for inline assembly.** They allow two readers to see independent stores
  in opposite orders, which x86 forbids. One global point up to which all stores are flushed is sound, but
  ties the flush order to the order of execution. A point per thread is the load-buffer form of TSO, and
  needs one integer.
- **Every x86 result is allowed by C++20.** With `x=1 (relaxed); load x; load y` against its mirror image,
  all loads `seq_cst`, x86 and RC11 allow both second loads to return 0, and the wording of C++20 does
  not. Heddle explores it, because the program fails on real machines. The first version exempted every
  load of a thread's own store. The axiomatic checker found one program in 460 where that allowed a result
  that x86 forbids, so the exemption now ends at the thread's next `seq_cst` store or read-modify-write.
- **A fence can take effect where it runs.** A fence is no step, so nothing could come between it and a
  preceding `seq_cst` load. That missed an x86 result in five of the 100 batches of 20 generated programs, all
  with a weaker store before the load. Such a fence is now deferred. Deferring every fence would hide
  message passing whose reader has its fence before both loads.
- **A `__sync` builtin is a `seq_cst` operation.** It is also a barrier for relaxed loads. Both compilers
  instrument it like the `__atomic` one, so a macro announces it to the runtime.
- **All fence instructions were already modelled.** `_mm_mfence` was ignored and `sfence` was a full
  fence. Neither had changed a value before stale reads existed.

## Cost

`bench/deviation_counts.py` on `bench.toml` with data size 2, before ineffective yields, stalls and
reuse existed. The last two columns are schedules with that kind, relative to the first. No program
had a bug, and delayed stores added less than 0.005 to each.

| Program | Without | With | Factor | Stale read | Spurious event |
|---|---|---|---|---|---|
| log_append | 29,385 | 44,483 | 1.51 | 0.51 | 0.00 |
| commit_index | 28,234 | 35,647 | 1.26 | 0.06 | 0.21 |
| mpmc_ring | 26,301 | 34,558 | 1.31 | 0.22 | 0.10 |
| log_shipping | 30,384 | 45,816 | 1.51 | 0.51 | 0.00 |
| seqlock | 29,431 | 29,866 | 1.01 | 0.01 | 0.00 |
| work_stealing | 29,393 | 32,148 | 1.09 | 0.09 | 0.00 |
| hazard_pointer | 29,793 | 30,743 | 1.03 | 0.03 | 0.00 |
| epoch_reclamation | 32,340 | 36,346 | 1.12 | 0.06 | 0.07 |
| deduplication | 29,669 | 29,669 | 1.00 | 0.00 | 0.00 |
| lease_table | 29,397 | 36,954 | 1.26 | 0.26 | 0.00 |
| buffer_pool | 28,657 | 31,670 | 1.11 | 0.04 | 0.07 |
| failover | 26,910 | 73,287 | 2.72 | 0.00 | 1.72 |
| Total | 349,894 | 461,187 | 1.32 | 0.15 | 0.17 |

`failover` makes most of its weak compare-exchanges while one thread runs alone, and each failure
repeats the later tree. Before the second thread, where tests fill their containers, only the first
call at each site may fail for that reason.

## A total order other than the order of execution

A `seq_cst` payload behind a relaxed flag passed, although it fails on ARM. The reader runs after the writer, but C++20 lets
it precede the writer in the total order.

| Option | Judgement, on paper |
|---|---|
| Log all atomic operations and search for a cycle | Exact, but a search per load, and it repeats results of other schedules in programs with only `seq_cst`. |
| A second vector clock for the total order | It doubles the cost of each release, and an edge into the past invalidates the clocks that were derived. |
| One minimum position per thread (chosen) | A comparison per operation. Moving a thread's last operations earlier breaks only edges into them, and the position bounds those. |

The move is offered only for stores that ran before one that the thread has read without synchronizing. A deviation adds an edge
into the past, so it raises the positions of all other threads. A fence that ran earlier may now follow a moved store, so after a move
every fence makes all earlier stores visible.

## Mixed sizes

A history ended at an access of another size, which missed store buffering between a word and its half. One history per group of
overlapping cells would have lost store buffering between the two halves. The histories are instead merged when the size changes. The copies point to
their originals, so a read through one size limits later reads through another.

## Random litmus tests at f769291

With `HEDDLE_RANDOM_BATCH_COUNT=100`, `test_litmus_outcomes.py` ran 2,000 random programs. Heddle reached no forbidden outcome, and missed no required one.
