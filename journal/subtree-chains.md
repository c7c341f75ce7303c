# Chains of subtrees

## Problem

During [the night](whole-night.md), workers of `log_append_5` spent 86% of their time in translated code, with half-empty caches.
The switches to one thread at about five consecutive steps lead to the same orders, and [running ahead](running-ahead.md) computes
those subtrees together. In key order they are 38 subtrees apart, or hours of one worker's time. With 50 workers or more, another worker
owned them, so the results were never used and the same segments ran on several machines.

## Options

| Option | Assessment |
|---|---|
| Order the keys by thread first | It changes every stored format. Not built. |
| A worker runs its own range by thread, and stores the results | Its share of the tree spans only one or two steps. Not built. |
| Leases that are sets of ranges | A change of the protocol and of splitting. Not built. |
| One lease per subtree, chosen by the coordinator | Chosen. Workers and the verifier are unchanged. |

## Measurements

The coordinators were replaced during the night. Busy core-ms per schedule, before that and over the rest of each tree:

| Threads | `log_append` | `lease_table` |
|---|---|---|
| 8 | 7.4, then 9.8 | 19.0, then 22.4 |
| 16 | 6.6, then 6.0 | 18.7, then 19.5 |
| 24 | 13.9, then 6.7 | 14.2, then 11.2 |
| 32 | 14.9, then 10.5 | 6.4, then 6.5 |
| 39 | 65.0, then 19.7 | 5.1, then 8.0 |

The rest took 376 core-hours, where the costs just before the change gave 536. The parts of the trees differ, and 394 cold workers
joined at the same time, so this does not show whether chains caused the increases. With 8 threads, a range already contains the related subtrees.

In a simulation with 230 subtrees and an unlimited cache, 27% of the schedules missed the cache with 4 workers, and 61% with 24: chains get
short when few subtrees are left per worker. With 4 workers, key order was as good, at 26%. Eight trees of 2M to 6M schedules on
992 workers cost several times their profiles, probably for that reason.

## A chain stays on one slot

Only the process that ran the adjacent subtree can predict a schedule, but the coordinator knew only a lease's worker. A lease now
names its slot, and one table of continuations, with one timeout, serves chains and adjacent ranges. Simulated shares of cache misses, with
one and with two coordinators:

| Cluster | By worker | By slot |
|---|---|---|
| 4 workers of 1 slot | 35%, 36% | 35%, 35% |
| 1 worker of 4 slots | 43%, 42% | 38%, 38% |

## Longer chains

Once [the cache keeps the costly segments](eviction-by-cost.md), a chain's first subtree costs 1.3 times as much as its later ones in `lease_table_1`, about twice in `_2` and `_3`, and over three times in `_4`. With 480 workers,
the number of chains therefore matters. `experiments/eviction/model_chains.py` is a **model** of a night with those costs. It gives these core-hours for `lease_table_1` to `_4` and `log_append_1` together, for two seeds:

| Start of a new chain | A program's weight is capped at 4 medians | The cap ends once the estimate is trusted |
|---|---|---|
| The most aligned free step, as before | 75.6, 74.3 | 72.3, 73.0 |
| The same, but the lowest of equal ones | 74.2, 72.9 | 71.4, 71.5 |
| The middle of the longest run of free subtrees of one thread | 70.9, 70.7 | 68.4, 69.2 |

- The most aligned step was often just ahead of a running chain, which then needed a cold start too.
- The coordinator does not know which subtrees exist, so the last row would spend a grant on each missing one. It therefore bisects only the free subtrees ahead of running chains, and keeps the aligned starts for all other keys.
- With the cap, all large programs weighed the same, so most slots reached the largest one at the end, when its chains are short. The cap now applies only while the remaining work is over 50 times the work done.
  Only the model and the real night measure this change.

The real coordinator in the simulated cluster, with 24 workers and a subtree that costs three times as much unless its executor has run the previous one (`experiments/eviction/cluster_probe.patch`). The simulation is deterministic:

| Threads, operations, coordinators | Schedules | Cold share before, after | Simulated seconds before, after |
|---|---|---|---|
| 5, 60, 2 | 215,166 | 21.6%, 16.7% | 257, 240 |
| 8, 24, 1 | 290,011 | 24.9%, 23.2% | 181, 177 |
| 12, 9, 2 | 309,167 | 33.5%, 28.8% | 172, 163 |

With an executor that forgets its subtree whenever it checks another worker, three other runs took 0.96, 0.97 and 1.03 times as long as before.

## Failures

- The first version applied to passes of any length. Three simulated tests failed: a cut-off worker stopped after one subtree, a skewed tree
  left workers idle, and the estimated finish was wrong. With longer prefixes the related subtrees lie inside one subtree of the root, so chains
  are now limited to length 2. There, a cut-off worker still stops early.
- The first unit test passed without chains, because its simulated cache was unlimited.
- The coordinator does not know which subtrees exist, so some grants are empty, and a chain ends at the first missing subtree.
