# What each technique gains by itself

**Problem.** Most techniques of the executor were timed once, on a loaded machine, beside other changes.

**Method.** `experiments/ablation/switches.patch`, against 55c29107, lets one byte of the runtime library switch off one technique. `run.py` there runs the same four chains of each of eight
programs with each variant in turn, on 32 idle cores. There were three rounds, each of which began and ended with nothing switched off. The record hashes of all variants were equal in every round.

Each cell is the cost per schedule over the mean of that round's two reference runs, as the median of the rounds. The two reference runs themselves differed by factors of 0.73 to 1.24, so a cell is bold
only if all three rounds differ by over 10% in the same direction.

| Switched off | `lease_table_1` | `log_append_1` | `mpmc_ring_1` | `raft_log` | `crdt_merge` | `shard_rebalancing` | `async_logger` | `concurrent_queue` | Geometric mean, by round |
|---|---|---|---|---|---|---|---|---|---|
| Nothing, in core-ms | 6.50 | 1.20 | 1.83 | 0.88 | 4.29 | 10.74 | 11.30 | 19.46 | |
| [Following tapes](tapes.md); they are still written | 1.09 | **1.47** | 1.37 | **1.40** | 1.07 | **1.48** | **1.26** | **1.21** | 1.30, 1.30, 1.13 |
| [Prediction](prediction-above-tapes.md) | 1.02 | 0.98 | 1.16 | **1.37** | 1.05 | 1.07 | 0.94 | **0.85** | 1.06, 1.09, 0.98 |
| [Fragments](optimizing-translator.md), with the passes below that need them, except in reductions | **1.73** | 1.00 | 1.06 | 0.88 | 1.18 | 1.20 | 1.05 | 1.02 | 1.12, 1.20, 1.04 |
| Strided loops | 0.97 | 1.03 | 1.01 | 1.03 | 1.09 | 1.12 | 1.00 | 1.05 | 1.03, 1.08, 0.96 |
| [Search loops](search-loops.md) | 1.19 | 0.97 | 0.96 | 1.07 | 1.03 | 1.00 | 0.94 | 1.03 | 0.97, 1.07, 0.98 |
| [Reductions](input-relevance.md), with affine ones | 1.01 | **1.12** | 0.96 | 1.08 | 1.08 | **1.16** | 0.99 | 1.01 | 1.09, 1.01, 1.05 |
| [Affine reductions](affine-reductions.md) | 1.02 | 1.01 | 0.93 | 1.07 | 0.93 | 1.18 | 1.04 | 1.07 | 1.00, 0.98, 1.14 |
| If-conversion | 1.09 | 0.96 | 0.93 | 0.96 | 0.88 | 1.01 | 0.91 | 0.99 | 0.98, 0.98, 0.92 |
| Inline helpers | 1.04 | 0.90 | 0.92 | 1.00 | 1.15 | 1.07 | 0.98 | 1.00 | 1.01, 1.07, 0.99 |
| [Dead registers](input-relevance.md) | 1.01 | 1.16 | 0.98 | 0.97 | 1.12 | 1.01 | 0.94 | 0.97 | 1.03, 1.06, 0.93 |
| Omitted stack hashes | 1.02 | 1.10 | 0.94 | **1.21** | 0.99 | 1.13 | 1.05 | 1.11 | 1.01, 1.11, 1.05 |
| [Fused steps](fused-steps.md) | 0.93 | 0.92 | 0.85 | 0.82 | 0.84 | 1.00 | 0.93 | 1.01 | 0.84, 1.06, 0.92 |
| [Running ahead only beyond the cache](running-ahead.md) | **1.36** | **1.44** | 0.91 | 0.91 | 1.00 | 1.11 | 0.99 | 1.02 | 1.11, 1.13, 1.05 |

- Tapes are the only technique that gains on nearly every program.
- Fragments and the rule for running ahead gain most on `lease_table_1`, which is over a fifth of the night.
- Prediction gains on `raft_log`, but `concurrent_queue` is 15% cheaper without it, in chains this short.
- Reductions and omitted hashes gain 12 to 21% on one or two programs. For the other techniques, any gain is within the noise. Their own entries have programs that need them. The timed windows follow a warm-up, which hides a part of what makes new work cheaper.
- Heap pools change records, and the short path has no switch, so neither is here. Nor are the changes after 55c29107.
