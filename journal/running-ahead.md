# Running ahead instead of remembering traces

**Problem.** With cheap hits, the order-dependent storage tests execute 3 to 6 times more work than their distinct
segments contain. The evidence is the same tree with data 100 times smaller, which fits into the cache. In
`compaction`, 35 consecutive subtrees each ran the work of 21 native runs at full size; at the small size the first
ran 21 and the others none. One subtree's segments exceed the cache, so the next one finds nothing.

| Design | Verdict |
|---|---|
| Certified traces, shared between workers | Not built. They are small and would catch distant repeats too, but they skip the detector, which is why [merging](merging.md) was removed. |
| Keep the hashes and check results of evicted entries | Not built. It needs about 0.5 MB per order, and every small read of a page would need the evicted bytes. |
| Run the equivalent schedules while the segments are cached | Chosen. It only changes the order of execution, so it needs no soundness argument. |

**Gain of the first version by itself.** One process for 170 s from the middle of the tree, one run each, in core-ms
per schedule, with the share of the program's work that was executed:

| Program | Off | On | Small data |
|---|---|---|---|
| `compaction` | 21.7, 5.0% | 9.8, 2.0% | 1.0% |
| `state_machine` | 16.7, 4.0% | 12.8, 2.9% | 0.6% |
| `ordered_index` | 39.3, 5.3% | 42.1, 4.8% | 2.1% |
| `snapshot_isolation` | 14.3, 2.7% | 15.6, 2.7% | 0.5% |
| `log_append_1` | 10.8, 10% | 11.0, 10% | |
| `lease_table_1` | 31.6, 60% | 31.9, 60% | |

That version stopped a peer at its first child that missed, and ran one costly segment to find that out. By the
time the child was skipped, the following orders were evicted. A partly finished peer saves nothing, since its
remaining schedules need all the same segments. Now up to six children wait and are retried, and a miss is predicted
from the last one at the same place in the code. With four processes for 90 s the first four programs cost 8.7, 5.9,
11.6 and 5.9 core-ms; the first version cost 13.3, 6.7, 13.7 and 6.7 with six processes for 100 s.

**A real run was three times slower than the profile.** The coordinator moved each slot to another program about
every 30 s, because the estimates of the remaining work vary with each subtree. Every move discarded a full cache and
the results that were run ahead. Busy slots now move for balance only in a program's first 15 s per slot.
That was not the whole cause: in a complete run `ordered_index` still costs 32 core-ms and `block_cache` 29, against
12 and 8.5 in the profile. The passes by preemption count, which the profile lacks, have not been examined.

**What it cannot help.** `lease_table_1` executes 60% of its work in one process. Its final verification is one
segment over four shards, and nearly every schedule changes one of them. That needs reuse within a segment. The
returns of `memcpy`, `malloc` and `free` would be natural cut points, since the scratch registers are zero there.

## Only for subtrees that do not fit

Running ahead started at a process's first eviction, which says nothing about the size of a subtree. Pairs of concurrent `predict_suite` runs on a loaded machine, once each, in core-ms per schedule:

| Program | Schedules per window | From the first eviction on | Never |
|---|---|---|---|
| `lease_table_1` | 48 | 11.4 | 8.4 |
| `lease_table_2` | 96 | 7.9 | 5.8 |
| `lease_table_1` | 3,600 | 11.4 | 11.8 |

The misses per schedule were equal within 4% in each pair. It now runs only while recent subtrees have had as many misses as lie between two evictions.
A window of the [night's benchmark](night-benchmark.md) is a small subtree, so it no longer runs ahead there. Most subtrees of `lease_table_1` in a real night still do, and gain nothing from this rule.
