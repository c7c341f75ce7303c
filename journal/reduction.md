# Partial-order reduction for Heddle

**Do not build a reduction for these workloads.** Over 36 programs there are a median 4.4 schedules per Mazurkiewicz class. But prediction already makes the redundant schedules the cheap ones. A perfect reduction would save a median **1.6x** of CPU time, and the best local rule **1.2x**. Neither solves (a), (b) or (c).

Reduction does gain on read-mostly tests (local rule 2 to 5x, ceiling 4 to 53x), and at the pure bound with 4 to 6 threads.

## Method

A patched runtime returns each step's synchronization objects and a hash of its values and registers. A driver explores the real trees, deviations included. Conflicts are per object, not per byte. Later runs treat all file operations as conflicting, which understates the gain on two programs.

- **Counts** are exact for the part explored, unless marked ~ (weighted sampling).
- **Times** are estimates from one run, in which all segment misses stay and the skipped schedules' other ticks are removed. The analysis itself is not charged.
- Rerunning only the kept schedules of `bench.toml` gave 0.7 to 1.7x, with noise of about 30%.

## 1. Published methods

| Method | Fit |
|---|---|
| Bounded POR (Coons 2013) | Needs extra backtrack points. Children depend on descendants, so a prefix no longer determines its record's children. |
| Happens-before caching (Musuvathi, Qadeer 2007) | Fits the bound and key order. Needs a shared cache, and a key for all scheduler state. Measured below. |
| TruSt with preemption or round-robin bounds (Marmanis 2023) | GenMC permits both only under sequential consistency. The first also runs executions above the bound; the second is another bound. |
| Spore | Needs identical code and arguments, and GenMC disables it under a bound. |
| Awamoche, parallel TruSt | Independent subtrees, but named by execution graphs, not prefixes. No virtual time or fairness. |
| Distributed DPOR (Simsa et al.) | Over 1,000 workers, but one master holds the tree. |

I could read only abstracts, one introduction, and GenMC's manual and option checks. Awamoche, parallel TruSt and Simsa's master are from memory.

## 2. Schedules and classes

**Shift** is the local rule of section 4 (`slide` in the prototypes). **Ceiling** is the time saved if each class ran once. Every figure is a reduction factor.

The example and other replication programs ran at full size, on consecutive subtrees of one thread, for 25 to 150 s. Six other lock-free programs ran in key order for up to 200 s; only one finished. Limits are each suite's own; the other programs have two switches, except the two marked p (pure bound).

| Program | Classes | Shift | Shift, time | Ceiling | Program | Classes | Shift | Shift, time | Ceiling |
|---|---|---|---|---|---|---|---|---|---|
| log_append_1 | 1.0 | 1.0 | 1.0 | 1.0 | hinted_handoff | 10.2 | 1.6 | 1.3 | 2.3 |
| lease_table_1 | 1.0 | 1.0 | 1.0 | 1.0 | read_repair | 11.9 | 2.2 | 1.7 | 3.4 |
| epoch_reclamation_1 | 1.5 | 1.1 | 1.1 | 1.3 | other replication 1 | 1.3 | 1.1 | 1.0 | 1.1 |
| hazard_pointer_1 | 1.5 | 1.1 | 1.0 | 1.5 | other replication 2 | 1.4 | 1.3 | 1.2 | 1.3 |
| deduplication_1 | 1.9 | 1.6 | 1.2 | 1.2 | other replication 3 | 1.5 | 1.4 | 1.1 | 1.2 |
| work_stealing_1 | 4.0 | 2.3 | 1.9 | 3.1 | other replication 4 | 1.7 | 1.5 | 1.1 | 1.1 |
| log_shipping_1 | 4.2 | 2.0 | 1.3 | 1.7 | other replication 5 | 2.0 | 1.9 | 1.0 | 1.0 |
| buffer_pool_1 | 4.9 | 2.4 | 1.2 | 1.3 | other replication 6 | 4.5 | 3.9 | 1.8 | 1.9 |
| mpmc_ring_1 | 7.5 | 2.1 | 1.4 | 1.9 | other replication 7 | 4.6 | 3.0 | 1.5 | 1.7 |
| commit_index_1 | 7.5 | 3.0 | 1.3 | 1.5 | other replication 8 | 7.0 | 1.7 | 1.1 | 2.2 |
| failover_1 | 7.8 | 1.0 | 1.0 | 3.2 | other replication 9 | 8.0 | 2.4 | 1.2 | 1.6 |
| seqlock_1 | 9.3 | 2.9 | 2.2 | 3.7 | other replication 10 | 44 | 2.9 | 1.9 | 3.1 |
| shard_rebalancing | 1.1 | 1.0 | 1.0 | 1.0 | other lock-free 1 | 2.8 | 1.2 | 1.1 | 1.7 |
| crdt_merge | 1.4 | 1.3 | 1.0 | 1.0 | other lock-free 2 | 4.1 | 1.7 | 1.1 | 1.2 |
| group_commit | 1.6 | 1.2 | 1.0 | 1.0 | other lock-free 3 | 9.4 | 5.8 | 3.4 | 4.2 |
| chain_replication | 2.0 | 1.0 | 1.0 | 1.1 | other lock-free 4 (p) | 11.8 | 2.6 | 2.2 | 4.5 |
| snapshot_transfer | 5.4 | 1.7 | 1.2 | 1.6 | other lock-free 5 (p) | 18.4 | 2.2 | 1.5 | 2.8 |
| raft_log | 9.2 | 1.4 | 1.2 | 2.0 | other lock-free 6 | 315 | 4.5 | 4.7 | 53 |

These short, cold runs understate the classes and the ceiling; slow programs finished only 1 or 2 subtrees. Whole trees give a higher ceiling, but the local rule gains no more. Median (range):

| Trees | Switches | Classes | Per-thread histories | Shift | Shift, time | Ceiling |
|---|---|---|---|---|---|---|
| 12 nightly, small data | 1 | 1.3 (1.0–4.1) | 1.9 (1.0–4.1) | 1.2 (1.0–3.8) | 1.2 | 1.2 |
| 8 replication, small data (one unfinished) | 1 | 2.0 (1.0–3.2) | 2.9 (1.6–3.6) | 1.3 (1.0–2.0) | 1.1 | 1.3 |
| 12 of `bench.toml` | 2, or pure | 5.1 (1.9–30) | 7.4 (2.0–37) | 1.4 (1.0–1.9) | 1.1 | 1.7 (1.0–3.4) |
| 4 shortened replication, small data | 2 | 12 (3.5–20) | 15 (9–24) | 1.6 (1.2–2.3) | 1.4 | 4.4 (1.8–5.1) |
| 4 shortened lock-free, small data | 3 | 8.2 (2.8–41) | 10 (3.3–50) | 1.3 (1.1–1.5) | 1.2 | 3.4 (2.4–11) |

Per-thread histories are usually under twice as coarse as classes, so reads-from equivalence would add little.

A finer variant of the rule skips single descendants instead of whole subtrees. Sampled over the full trees, it gains:

| Suite | 1 switch | 2 switches | 3 switches |
|---|---|---|---|
| nightly | ~1.2 (1.0–3.7) | ~1.6 (1.0–5.9) | ~1.8 (1.0–5.4) |
| replication | ~1.2 (1.0–1.6) | ~1.6 (1.0–3.2) | ~1.6 (1.0–3.4) |
| other replication | ~1.4 (1.2–2.0) | ~3.2 (1.4–5.2) | not run |

**(c) stays.** At bound 2, the third switch multiplies trees that need `max_switches` by about 50 to 420. The rule gains nothing further there.

### Pure bound 2

Other lock-free programs with arguments `THREADS 1 0`, and happens-before caching in one process:

| Program, threads | Schedules | Classes | Runs with the cache |
|---|---|---|---|
| hazard_pointer 4 | 151,517 | 6,101 | 62,833 |
| hazard_pointer 5 | ~2.2e6 | 25,031 | 526,818 |
| hazard_pointer 6 | ~3.4e7 | 101,576 | 4,334,780 |
| seqlock 4 | 551,394 | 6,464 | 136,081 |
| seqlock 5 | ~1.7e7 | 40,356 | 1,235,292 |
| quorum_log 4 | 984,229 | 20,814 | 138,162 |
| quorum_log 5 | ~1.8e9 | over 1.1e6 | unfinished at 7e6 |
| quorum_log 8 | ~3e18 | at least ~2e12 | not run |

Above 4 threads, the class counts come from the cached search. The last one counts schedules that unbounded sleep sets would keep.

- At 4 threads the cache saves an estimated 6 to 9x of time. That allows at most about one more thread.
- Key ranges remove much of it. With 600 to 900 ranges and no shared cache, 7.1x fewer runs became 2.2x, and 4.1x became 1.9x.
- At 8 threads the finer shift rule gains ~1.2 to 5x. The two cached 8-thread runs did not finish in 150 s.

**(b) stays.** Threads that contend on one object have factorially many classes.

## 3. Library tests

The ranges cover three positions in the tree, at one switch.

| | async_logger | concurrent_queue |
|---|---|---|
| Root: steps, bursts | 16,777, 27 | 29,451, 17 |
| Steps on objects that only one thread besides main uses | 33% | 7% |
| The same, with read-only objects | 38% | 19% |
| Steps whose object the same thread used last | 99% | 94% |
| Steps and bursts after the switch | 8,100–15,400, 14–25 | 16,600–71,900, 9–13 |
| Schedules per class | 1.3–2.0 | 2.8–6.5 |
| Shift: fewer schedules, less time | 1.3–1.7, 1.3–1.5 | 2.9–6.5, 1.9–2.7 |
| Fewer steps by skipping a known suffix | 1.2–1.8 | 1.5–2.9 |
| Fewer steps by skipping known bursts | 3.7–4.1 | 2.9–7.4 |
| Schedules at two switches | ~2.5e9 | ~3.4e9 |
| Left by the finer shift rule | ~1.1e9 | ~3.3e8 |

Nearly every step looks private within its phase, but the thread that a preemption brings in uses the same objects. A new class also changes the values in later bursts. The burst figures ignore scheduler state, so they are upper bounds, and they overlap with the shift rule's gain.

**(a) stays.** Extrapolated at 25 and 45 ms per schedule, two switches take about 29 and 70 hours on 600 cores. If the finer rule saves 2x and 4.5x of time, about 15 hours each remain. A smaller test gains far more: `async_logger` with 3 threads and 4 messages has 180,750 schedules, which took 56 core-seconds.

## 4. The best design, if one is required

**Rule.** Let the entry `s:u` preempt thread t.

1. In each schedule of its subtree, the *window* is the steps from s until t runs again, plus every blocking operation pending meanwhile.
2. That schedule's *limit* is the last step of t's burst before s that conflicts with the window, changes the enabled set or starts the burst. If t never runs again, it is s−1.
3. Let K be the highest limit in the subtree. Skip the sibling subtrees `j:u` for K < j < s.

Key order already runs the latest step first.

**Soundness.** Take a schedule below `(s−1):u`, and move t's delayed step before the window. The enabled sets are unchanged, so the result needs no more preemptions or switches. If a step of the window conflicted, the first such step would be executed or pending below `s:u`, which contradicts K. Induction covers lower j. Equal classes have equal happens-before, and so equal races.

**Brute force.** I generated 3,000 programs with mutexes, trylock, condition variables, joins, atomics, plain accesses and assertions. They ran under sequential consistency with six pairs of limits. That gave 17,309 cases; 691 more were skipped for exceeding 30,000 schedules.

| Search | Runs | Cases with other outcomes | Other races | Other classes |
|---|---|---|---|---|
| Full | 37.7M | | | |
| **Shift** | 19.9M | **0** | **0** | **0** |
| **Cache with remaining budget** | 13.9M | **0** | **0** | **0** |
| Shift, ignoring pending operations | 16.1M | 2,657 | 49 | 5,602 |
| Shift, from the sibling's own run only | 15.1M | 2,037 | 0 | 4,429 |
| Cache without budget | 8.9M | 3,479 | 2 | 5,524 |
| Sleep sets that ignore the bound | 22.5M | 2,577 | 3 | 4,848 |

So the sibling just run is not enough to skip an inner subtree. Its whole subtree is needed.

**On the real runtime the rule lost classes.** There I applied it to the skipped schedules' own traces. Heddle has dependencies between steps that share no object:

| Cause | Loss | After adding the conflict |
|---|---|---|
| Reuse offers depend on other threads' frees | 16 of 9,704, commit_index | 0 in all 12 bench trees |
| Kernel model state | 736 of 1,472, chain_replication | 0, and no gain is left |
| Yields and fairness, in libstdc++'s waiting loops | 2 to 43, three programs | 0 |
| `equal` clock offers | 1 of 13,597, small async_logger | not fixed |

The finer rule and the cache still lose classes, the cache up to 6%. Most that I inspected involve reuse, which my cache key describes incompletely. Most rows of the first table lack these conflicts, so their shift figures are slightly optimistic. Every present and future heuristic would need its own independence argument, and a mistake is a false pass.

**Storage (not prototyped).**

- Each record gains one limit per prefix entry. Limits stay outside record equality, because evicted footprints are coarser. Any conservative limit is valid.
- A cover record `(parent, u, range of j, s)` is a fact that never conflicts. A real record replaces it, as with a blocked one.
- The verifier accepts a cover if the subtree `s:u` is complete, has no diverged, blocked or cut record, and has all its limits below j.
- A range always runs its first subtree, so workers need no coordination.

**Counts.** The size of a covered inner subtree is unknown, so reports would count executed schedules and covered prefixes. That changes Heddle's promise. Covering only leaves keeps exact counts, and should gain about the one-switch figures.

## Files

The prototypes are two patches against e407710 in [experiments/reduction](../experiments/reduction). Three nightly runs timed out and were repeated on smaller subtrees. LevelDB, LMDB and NuRaft are not in `examples/libraries` and were not measured.
