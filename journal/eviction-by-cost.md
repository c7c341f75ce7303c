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
