# Evicting segments by their cost per byte

## Problem

`lease_table_1` to `_3` were half of the [night](night-a1b3f8c.md), and cost 24 to 33% more than [predicted](night-benchmark.md). The predictor's windows fit into the cache, and a whole subtree does not.
With a job's 2,700 MiB, a [chain](subtree-chains.md) of whole subtrees reused **nothing** from one subtree to the next: each of six of `lease_table_1` executed 7.0 to 7.2 billion accesses, and each of nine of
`lease_table_2` 8.1 to 8.8. `predict_suite --whole-subtrees` now measures such chains.

## Options

A probe logged each hit and each miss, with its time and its bytes, in one chain per program with an unlimited cache. A simulator ran the policies on those logs; both are in `experiments/eviction`.
In `lease_table_1`, the transactions were 70% of the bytes and 29% of the miss time, and the parts of the final replay 19% and 62%.

The table has the simulated miss time per schedule in µs, over the second and the last third of each chain, for a cache of 1.9 GB. `h` is 1 + the number of bits of an entry's hit count.

| Evict the highest | Share dropped | `lease_table_1` | `lease_table_2` | `log_append_1` |
|---|---|---|---|---|
| age / h, as before | half of the entries | 4,669, 4,686 | 3,445, 3,951 | 357, 386 |
| age × bytes / time / h | half of the bytes | 3,513, 3,650 | 2,153, 3,090 | 356, 369 |
| age × (bytes / time)² / h | half of the bytes | 3,271, 3,484 | 2,034, 3,024 | 360, 370 |
| **The same** | **a third** | 3,110, 3,342 | 1,784, 2,839 | 351, 370 |
| The same | an eighth, with 2.5 times as many evictions | 2,979, 3,201 | 1,566, 2,700 | 346, 368 |
| Nothing | | 2,371, 2,496 | 798, 1,974 | 333, 356 |

The square wins because reuse is cyclic: an entry is needed again one to twelve subtrees later, so keeping all valuable entries beats keeping all entries equally briefly. Keeping a random half of the entries
for longer lost 4 to 21% against the same policy without it.

The cache used to drop all entries once the inner nodes of its decision trees were most of its table. With fewer and larger entries that would happen sooner, so it now prunes those nodes.

**A failed first version** took an entry's size to be what it had added to the cache, as the simulator does. Entries whose pages existed already then seemed free, stayed for ever and kept those pages.
In one pair of concurrent runs with 1,500 MiB, `crdt_merge` had twice the misses per schedule, and 91 evictions instead of 33. Each eviction now divides the bytes of a page or an image among its users.

**Why it is exact.** The policy only chooses which entries exist. Each hit compares all inputs, and an evicted entry takes the same path through the predictor as before.

## Running ahead

With the new policy alone, [running ahead](running-ahead.md) cost three subtrees of `lease_table_2` 67 s instead of 48 s, in one pair of concurrent runs. It had compared a subtree's misses with those between two evictions,
which no longer says what survives. It now compares them with the cost of the entries that the last eviction kept. In a chain it also no longer tries the switches to other threads, which go to other workers.
In key order, subtrees with the same segments are further apart, so it starts at a quarter of that cost. Without this factor it stayed off for `ordered_index`, which then executed 2.7% of the program instead of 1.0 to 1.2%.
These rules only change the order in which schedules run.

## What each change gains

Three alternating runs on 32 idle cores, with `--whole-subtrees --warm-up-windows 2 --windows 3`, 30 processes at a time and 5 chains per program. Their first steps were chosen by hand between 15 and 45% of the root's,
since earlier subtrees take minutes. The first two builds ran at the same time, alternating with the third. All record hashes were equal. The figures are core-ms per schedule, for **a chain's third to fifth subtree**.

| Build | `lease_table_1` | `lease_table_2` | `lease_table_3` | Geometric mean | Ratio of its medians |
|---|---|---|---|---|---|
| d64d7fb2 without both changes | 6.04, 5.78, 5.36 | 5.32, 5.17, 4.88 | 4.08, 3.51, 3.42 | 5.08, 4.71, 4.48 | 1 |
| With the new eviction | 5.19, 4.75, 4.78 | 5.09, 4.75, 4.56 | 4.17, 3.26, 3.22 | 4.80, 4.19, 4.13 | 0.89 |
| And the new rule for running ahead | 4.39, 4.38, 4.25 | 4.27, 4.15, 4.49 | 3.28, 3.03, 3.19 | 3.95, 3.81, 3.93 | **0.83** |

A second copy of the last build, in the same runs, had 3.95, 3.92 and 3.95. With the warm-up, the runs of the first two builds took 1.05 to 1.29 times the CPU time of those of the last.

Short chains gain less. The three builds also ran other chains at once, as nine processes on five CPUs of a loaded machine, with 2,730 MiB each. A chain has up to six whole subtrees, **including the first one of a cold process**. Each of the three rounds had other keys,
and equal record hashes in all builds. The figures are core-ms per schedule.

| Build | `lease_table_1` | `lease_table_2` | `lease_table_3` | Geometric mean, relative |
|---|---|---|---|---|
| d64d7fb2 without both changes | 6.20, 4.94, 5.21 | 5.37, 4.82, 4.64 | 2.24, 3.12, 2.78 | 1 |
| With the new eviction | 5.59, 4.66, 5.62 | 4.90, 4.64, 4.58 | 2.67, 3.43, 2.87 | 0.99, 1.00, 1.03 |
| And the new rule for running ahead | 5.64, 4.63, 4.87 | 5.13, 4.26, 4.60 | 2.44, 2.88, 2.79 | 0.98, 0.92, 0.98 |

**Wrong guess:** the simulator's 30 to 40% fewer µs of misses promised 20% of the time from the eviction alone. The executed accesses fell as simulated, but:

- Evictions take 4 to 5% of the time instead of 1 to 2%.
- A cheap segment costs more than its miss, which also ends the following of a tape. One subtree of `lease_table_2` took 1.0 s with an unlimited cache, and 8.1 s with 81,000 mostly cheap misses.
- `lease_table_3` nearly fitted before, so it only loses cheap segments.

Adding 65,536 ticks to each entry's cost, for that tape, gave 0.98, 0.97 and 0.99 in three such rounds after two subtrees of warm-up. Also dropping half of the bytes gave 0.99, 0.98 and 1.03.
Single programs varied by 10% in both directions, so neither was kept.

With 1,200 MiB and windows of 48 schedules per thread, `replication.toml` had 0.97 in one pair of concurrent runs, from 0.71 to 1.13 by program.

## What stands in the way

| Obstacle | Measurement |
|---|---|
| A subtree's segments are larger than a worker's memory | A subtree of `lease_table_1` has about 3 GB of them, and its successors need those of the last 3 to 12. With an unlimited cache, the chain's third to ninth subtree took 12 to 19 s instead of 20 to 24 s; 14 subtrees of `lease_table_2` averaged 2.9 ms per schedule. |
| The first subtree of a chain | It takes 1.3 to 4 times as long as the later ones. See [longer chains](subtree-chains.md#longer-chains). |
| The replay loop of `lease_table` | About 25% of the time. An iteration has about 200 instructions and takes 17 ns; half of them are the scope of a temporary, and two loads from the second-level cache have about 40% of the samples. |
| The rest of `lease_table_1` is flat | `find_entry` 7%, `prepare_page` 4%, and no other function over 3%. |
| `replication.toml` is flat | As a mean over its programs, with the warm-up: translated code 21%, the kernel's clearing of new pages 10%, `prepare_page` 5%, and no other function over 3.1%. A third of e407710 needs 30% less. |
| `libraries.toml` is [the scheduler's rules](step-instructions.md) | Translated code is 1.5%, `execute_single_step` 17% and clearing 7%. A third needs 42% less. |

A cache that starts at 192 MiB instead of 640 clears fewer pages, but cost 1.02 on `replication.toml` and 1.01 on `libraries.toml`, in one pair of concurrent runs each.

Two leads were not built:

- **Chains of deviations.** The coordinator chains only thread switches. Of 100 uniform samples per program, those that start with a deviation were 3 to 13 in six of the night's `lease_table`, `log_append` and `mpmc_ring` tests,
  and 14 to 50 in five replication tests. In one process, five such subtrees of `shard_rebalancing`, three steps apart, took 20.5 s and then 2.7 to 3.9 s each.
- **Leases of several subtrees.** A worker that knew its next subtrees could run them child by child, which needs only a small cache. Its bound is the unlimited cache above.
