# Review of predicted schedules, divided segments and the undo logs

**Problem.** [Trace merging](merging.md) gave false passes that all tests had missed. Prediction is a technique of the
same kind, and no test showed that it, or division, ever occurred. The code of commit a94512c was read against
[executors.md](../docs/contributors/executors.md), and each suspicion was written as a program where that was feasible.

## Defects

| Program | Effect | Cause | Fix |
|---|---|---|---|
| `divided_segment x87_stack` | Wrong records of `auto` | The hook of inline assembly calls a callback with a live x87 stack. A part ended there, and a hit did not restore the stack. | No part ends in the runtime's code. That covers MMX and AVX-512 registers too. |
| `divided_segment x87_flags` | Wrong records of `auto` | Each request moves the x87 exception flags to MXCSR, and the end of a part is a request. | No part ends while such a flag is set. |
| `divided_segment hang` | Memory and time in proportion to `max_step_accesses`: 197 MiB instead of 46 at 5 × 10¹¹ | The parts of an infinite loop are hits, so no cycle probe runs. | A replay after 2³² accesses. |
| `cancellation_in_long_scan` | Both executors missed an assertion | A divisible segment's hash of addresses was its access count, so a scan with long iterations counted as a waiting loop and lost its switch points. | The hash of the union of the parts' accesses, computed only during a polling loop. |

Three more gaps were closed without a failing program:

- The hash of calls named a stale read by its index. The candidates depend on step numbers, so one index can name two stores
  with equal values, of which only one is a fenced write. The hash now has the store's position in modification order.
- The memory backstop of twice `memory_limit_mib` plus 1 GiB ignored the cache's budget, which can now be larger.
- A part that touched a protected page was cached without setting the flag that evicts parts before granules are watched.

Options not taken for the scan: the maximum of the pages' hashes joins without a list, but misses an iteration that adds one line
to a large constant input. A replay of each divided segment in a polling loop is exact, but would replay nearly all schedules of such a program.

The first version of that fix read the accesses of predicted parts, which a summary omits. The hash is now a query, and
executors.md states the rule.

## No defect found

Reading and the new tests found no wrong prediction, and no defect in `ConflictFinder`, the tracked words, either undo log or
`BlockHeap`. 138 seeds of `random_conflicts.c` gave identical records, 46 of them also with a cache that is emptied after
each executed schedule. With three threads, 64 to 94% of the schedules of each seed were predicted (one batch of an
earlier version of that program).

## Injected defects

The default tests detect all ten defects of `tests/semantics/defects.toml`. Two of them turn prediction or division off.
The first version of the tests had three weaknesses, which only these defects and the old runtime revealed:

- **Ends of frames.** The first racy schedule makes its granules watched, and the reporter is exact from then on. So a passing
  equivalent schedule must precede it. The root does not serve: it discovers shared pages and gets no certificate.
- **Probed writes.** Guards separate two segments with one hash unless the first was evicted. The check matters only with a cache that
  evicts segments and keeps answers, and the scenario needs three preemptions. The program fills 1.2 MiB to cause the evictions.
- **Defects in a divided segment.** The hang passed on the old runtime. Subtrees with late switches run first, so the
  failing order preceded the 17th miss. The test now requires the fallback cause that only a divided segment has.

A register that is lost between parts changes no record, because the memoizing process ends and `replay` takes over. The tests therefore
reject unexpected fallback causes.
