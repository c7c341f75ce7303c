# Journal

One file per design decision: the problem, the options with their numbers, and what failed. An entry describes the
code at the time of its decision. [bugs/](bugs) has a file per investigated bug.

## The night and its benchmarks

- [The system at full size](full-size.md)
- [Where the time goes: the night at a1b3f8c](night-a1b3f8c.md)
- [Where the time goes: the night at e407710](night-e407710.md)
- [A night on 1,000 machines, at 021bbac](night-021bbac.md)
- [A benchmark that predicts the night](night-benchmark.md)
- [What each technique gains by itself](ablation.md)
- [The whole night on many machines](whole-night.md)
- [Hundreds of separate machines](many-machines.md)
- [Comparing Heddle with Relacy and with its earlier versions](comparison-with-relacy.md)
- [The baseline](baseline.md)
- [The reference workload](reference-workload.md)
- [Costs that the benchmark programs do not show](workload-shapes.md)
- [Where idle core time goes](idle-time.md)
- [What the fixes of rules version 5 cost](cost-of-correctness-fixes.md)
- [Timing figures from the product](run-timing.md)

## The executor

- [Memoizing segments through binary translation](memoization.md)
- [Snapshots: fork or an undo log](snapshots.md)
- [Thread representation](thread-representation.md)
- [Cache hits whose cost does not depend on the segment's size](constant-cost-hits.md)
- [The cost of a miss](cheaper-misses.md)
- [Misses wait for memory](memory-bound-misses.md)
- [Reusing searches within a segment](search-loops.md)
- [Hashes from other start values](affine-reductions.md)
- [Cheaper steps](cheap-steps.md)
- [Divided segments](divided-segments.md)
- [Predicted schedules](predicted-schedules.md)
- [Review of predicted schedules, divided segments and the undo logs](prediction-review.md)
- [Running ahead instead of remembering traces](running-ahead.md)
- [Sharing segments between the slots of a machine](shared-segments.md)
- [The cache's memory budget](cache-budget.md)
- [Evicting segments by their cost per byte](eviction-by-cost.md)
- [When `auto` memoizes and when it replays](executor-selection.md)
- [Review of the default executor](executor-review.md)
- [Snapshots under deviations before the first thread](early-deviation-snapshots.md)
- [Merging: by state or by trace](merging.md)
- [What more reuse could gain](reuse-bounds.md)
- [Heddle's cost per schedule: decomposition and floor (e407710)](new-work.md)
- [Partial-order reduction for Heddle](reduction.md)
- [Chains of subtrees](subtree-chains.md)
- [The optimizing translator](optimizing-translator.md)
- [Tapes: following a similar schedule](tapes.md)
- [Prediction above tapes, and the floor of old work](prediction-above-tapes.md)
- [Dead registers, reductions, and values that are only compared](input-relevance.md)
- [Heap pools: addresses that depend less on the interleaving](heap-pools.md)
- [A short path for the usual step](short-path.md)
- [Fused steps and cheap polls](fused-steps.md)
- [What a step costs in instructions and in cache misses](step-instructions.md)
- [Why the steps of a known suffix are not skipped](skipping-steps.md)
- [The cost of a small test case](small-cases.md)
- [Review of the translator, reductions, tapes, pools and checkpoints](executor-speedups-review.md)
- [Comparing the executors at scale](executor-exactness.md)
- [Four injected defects that the tests missed](missed-defects.md)
- [Review of memoized recovery runs, the eviction by cost and backoff loops](recovery-review.md)
- [The axiomatic checker against herd7](herd7-comparison.md)
- [The arguments for exactness, case by case](exactness-arguments.md)
- [An inventory of the state that a schedule can read](executor-state.md)

## Semantics and detectors

- [The thresholds and corner cases of rules version 6](rules-version-6.md)
- [Weak memory and the Choice type](weak-memory.md)
- [Several deviations in one step, and deviations before the first thread](deviation-order.md)
- [Time in clock order](clock-order.md)
- [Control schedules, clock deviations and the loop limit](control-schedules.md)
- [Spin loops](spin-loops.md)
- [Skipping the idle iterations of backoff loops](backoff-loops.md)
- [Ending an infinite loop early without changing its finding](infinite-loops.md)
- [Race detection on access sets](race-detection.md)
- [Red zones and the reuse deviation](heap-red-zones-and-reuse.md)
- [Use after the end of a scope](scope-marks.md)
- [Checking array indexes](array-indexes.md)
- [A kernel model in the guest](kernel-model.md)
- [Programs of several processes](processes.md)
- [A kill between two stores](store-steps.md)
- [Commands as a dialogue with the kernel model](commands.md)
- [Exec by ordinary writes](exec.md)
- [Slow time for servers whose work is finite](slow-time.md)
- [Faults and recovery runs](faults-and-recovery.md)
- [Recovery runs and early faults without a fresh process](memoized-recovery.md)
- [What shows that a recovery run has met a limit](recovery-limits.md)
- [The leak check](leak-check.md)
- [Ordering, torn reads and faults in files](file-order-and-faults.md)
- [Checking the libc functions that have no wrapper](libc-interpreter.md)
- [Detecting synchronization that the runtime cannot see](invisible-synchronization.md)
- [Local statics of uninstrumented code](uninstrumented-statics.md)
- [Equal addresses on every worker](address-determinism.md)
- [One package for many compilers](compiler-plugins.md)
- [Looking for wrong verdicts](false-verdicts.md)
- [Accepted races interleave](accepted-races.md)
- [Long tests, bounded spins, clock loops and kernel threads](upstream-rules.md)
- [Batches at the end of a very long schedule](atomic-batches.md)
- [The model of io_uring](io-uring.md)
- [What a recount of real projects found](upstream-recount.md)
- [The wrappers add no warning](wrapper-warnings.md)

## Search, cluster and storage

- [Distributing a skewed tree](distribution.md)
- [Exploring by prefix length](exploration-order.md)
- [Predicting subtree sizes](estimation.md)
- [Shrinking sampled prefixes](sample-shrinking.md)
- [Short runs beside a night](short-runs.md)
- [Retrying after a failure of all workers](transient-failures.md)
- [Delayed attempts of a command](delayed-attempts.md)
- [The chunk codec](chunk-codec.md)
- [Incremental verification](incremental-verification.md)
- [The catalog in the ledger](catalog-in-the-ledger.md)
- [Storage recovery](storage-recovery.md)
- [gRPC without stubs, and a separate authority for etcd](transport-and-authentication.md)
- [Outages and wrong answers about the cluster](cluster-outages.md)
- [Worker pools](worker-pools.md)
- [Faulty workers](faulty-workers.md)
- [Users and teams](teams.md)
- [One machine: a forked server per data directory](embedded-server.md)
- [Choosing the sandbox](sandbox.md)
- [Baselines](baselines.md)
- [One view for the dashboard and the HTML report](dashboard.md)
- [Runs of many small programs](many-small-programs.md)
- [Spending a deadline](spending-a-deadline.md)
- [The morning report](morning-report.md)
- [Auditing a large incomplete program](parallel-audit.md)
- [Sealing an incomplete program without reading it](summary-audit.md)
- [Storage groups](storage-groups.md)
- [Chunks in files of their own](chunk-files.md)
- [Ten million records per second](ten-million-records.md)

## Tests and reviews

- [Checking the promises under faults](fault-testing.md)
- [The independent check](independent-check.md)
- [Keeping the fault tests as strict as at e407710](fault-test-strictness.md)
- [A first use of teams, pools, storage groups and the reports](first-use-of-teams-and-reports.md)
- [The fault harness rejected a node whose disk failed while it started](fault-harness-failed-start.md)
- [Tests that depended on timing](test-timing.md)
- [Three reproducers whose triggers other fixes removed](reproducers-without-a-trigger.md)
- [Following the manual on an installed system](installation-check.md)
- [The code against its libraries' contracts](library-contracts.md)
- [Design review](design-review.md)
- [The fixes of earlier releases](release-fixes.md)
- [The test cycle](test-cycle.md)
- [Review of the leak check, faults and io_uring](faults-review.md)
- [A review of storage groups, chunk files and worker exclusion](storage-groups-review.md)
- [A first use of processes and shell commands](first-use-of-processes.md)
- [A first use of the new features in combination](first-use-of-combined-features.md)
- [The cost of each new feature on small and large inputs](feature-timing.md)
