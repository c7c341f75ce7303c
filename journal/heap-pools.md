# Heap pools: addresses that depend less on the interleaving

## Problem

[The study of new work](new-work.md) found that most misses of the replication tests, and 40% of `lease_table_1`'s, differ from an earlier
segment only in addresses. Its allocator gained 1.3x on `lease_table_1` and nothing elsewhere. This entry explains that, from the differing words
that `experiments/input-relevance/miss_probe.patch` prints.

| Seen in | The differing words | Cause |
|---|---|---|
| `lease_table`, `raft_log`, `snapshot_transfer` | Thousands of words, all moved by one distance | One bump pointer served all size classes. The thread that happened to grow a shared vector had all its later blocks moved. |
| `read_repair`, `hinted_handoff`, final checks | The same nodes, permuted | A last-in-first-out list keeps the order of a container's destruction for ever. |
| `crdt_merge`, `shard_rebalancing` | 1 word changed and 3 moved, of 20,000 to 50,000 | One block of a reuse deviation, or of a freed message, had become a node of a container. |
| `shard_rebalancing` | 6,000 of 600,000 words moved | A donated block shifted the thread's later addresses by one. |
| All | The allocator's sums, and a free block's old size | `used_bytes`, `block_bytes` and whole headers were read by each call. |

The study's allocator removed only the first and the fourth cause. It still reused the blocks of short runs of frees inside containers,
kept the permutations of temporaries, and added a counter per size class as an input. One differing word is enough for a miss.
Its class "addresses" is also too large, as the study says: a search tree that was filled in another order has another shape.

## Options

The table has the executed share of the program, in percent, which does not depend on the machine's load. Each figure is one run of a chain of five subtrees, with 400 to
5,600 schedules, on inputs about a tenth of the suite's. The counts of schedules are equal within 2.5%, since only the offers of reuse differ.

| Rule | `chain` | `crdt` | `group` | `repair` | `snapshot` | `shard` | `raft` | `hinted` |
|---|---|---|---|---|---|---|---|---|
| e407710 | 2.87 | 3.23 | 4.32 | 0.95 | 0.31 | 1.37 | 0.49 | 0.42 |
| Pools per call site; no list, so no ABA bug by default | 0.91 | 2.12 | 2.70 | 0.30 | 0.09 | 0.51 | 0.29 | 0.47 |
| Pools per call site, and a list for single shared blocks | 1.13 | 2.77 | 2.91 | 0.32 | 0.22 | | | |
| The same, but a donated block shifts the others | 1.27 | 3.09 | 2.93 | 0.34 | 0.23 | | | |
| The same list, reused only for equal sizes | 1.44 | 2.80 | 3.00 | 0.34 | 0.18 | | | |
| Pools per class; a class with a bulk allocation never uses the list | 1.16 | 2.21 | 2.90 | 0.36 | 0.17 | | 0.32 | 0.47 |
| Pools per class; a run of 17 frees empties the list | 1.16 | 2.71 | 3.61 | 0.65 | 0.22 | 0.51 | 0.32 | 0.47 |
| **Pools per class; only bulk sites bypass the list** | 1.16 | 2.67 | 2.97 | 0.36 | 0.22 | 0.51 | 0.32 | 0.47 |

A wrong guess: pools per call site were expected to be the largest gain. They gain nothing over pools per class, and cost a page each.
The chosen rule is the cheapest that keeps e407710's order for every allocation outside a bulk site. The rule by class would lose the ABA bugs of a
lock-free structure whose nodes have the size of some container's. Having no list at all would gain 1.1 to 2.4x more in five programs, and lose all of them.

That rule, as first built, lost an ABA bug that e407710 finds: a site that had once allocated 17 blocks never got a single freed block back. Independent testing found it.
A count of the pending frees per class now gives any site the last freed block after 1 to 16 frees. The figures in this entry are from before that fix.

What is still lost: after more than 16 frees of a class without an allocation, a bulk site gets the lowest free slot of its own pool and not the last freed block. A stale access is
still found, but a mere comparison of addresses may not be. Of a cleared container, a donor offers its last freed block and then those below it, and no longer the exact order of the frees.

## Gain at full size

`window_executor 0.6 3 4` at fdcf3c0, with the arguments of `replication.toml`: three cold subtrees, one run each, on a loaded machine. The first build has the allocator of e407710, and
neither dead registers nor reductions. Reductions do not change the executed share. Equal runs differ by 30% or more in time.

| Program | Schedules | Executed, percent | Core-ms per schedule |
|---|---|---|---|
| `raft_log` | 1,783, 1,783 | 0.40, 0.26 | 3.8, 4.0 |
| `chain_replication` | 509, 509 | 0.75, 0.31 | 11.2, 9.0 |
| `read_repair` | 811, 826 | 0.84, 0.31 | 5.7, 3.7 |
| `group_commit` | 916, 916 | 3.23, 2.45 | 17.8, 15.1 |
| `snapshot_transfer` | 180, 180 | 1.77, 0.61 | 9.8, 8.0 |
| `crdt_merge` | 1,551, 1,548 | 9.52, 7.22 | 51.1, 49.1 |
| `hinted_handoff` | 1,205, 1,205 | 0.56, 0.51 | 3.4, 3.4 |
| `shard_rebalancing` | 1,485, 1,485 | 1.60, 1.09 | 22.1, 16.1 |
| Geometric mean of the ratios | | 1.7 | 1.2 |

A small `lease_table`, with 100 transactions of 2,300 updates, went from 26% to 15 to 17% executed under each of seven rules with pools. In `test_programs.py`, one pinned count changed, by 0.14%.

## Cost

Each size class that a thread uses has its own pages, shadow and page tables. A direct run with default arguments has 740 page faults instead of 617 in `seqlock_test`, 1,400 instead of 908 in
`crdt_merge_test` and 1,500 instead of 816 in `raft_log_test`. Each schedule of `replay` pays a similar number; its time was not separable from the noise. Keeping each pool's first slots in one dense
area per thread would avoid most of them.

In one short, cold window of each program of `storage.toml` and `bench.toml` but `failover`, the executed share rose only in `erasure_coding`, from 0.35% to 0.45%, and in `log_append`, from 5.0% to 5.3%.
Those runs were too short to compare times.

## Later changes

- GCC assigned the header's bit fields by reading the old word, which made the old size an input again. Headers are now stored as words.
- Each free of a block wrote its header, so a destructor dirtied one page per payload. Headers of blocks from 4 KiB on are now in a table. In one profile of `log_append_1` and
  `lease_table_1`, the samples in `prepare_page` and in page copies fell from 2,253 to 1,684, of 29,000. The total was within the noise.
- The number of the current thread cost a call of `__tls_get_addr` in each guest function.
- A bug of the first version: a new large block that a donated one had replaced kept its inner red zone. Its next allocation was suspect, so the executor watched those
  bytes and emptied its cache. No record changed, and no test sees that; a print in `watch_suspects` showed two such events in `snapshot_transfer`, and none after the fix.

## What remains

- A donated block inside a container still makes every later visit of that container new. Only a cache that renames addresses could avoid that.
- A shared vector's address depends on the thread that last grew it. That is 10 to 14% of the miss time of `lease_table`'s replay.
- A site becomes a bulk site only outside divisible segments. Counting there too changed none of seven programs' figures.

## The two missed bugs

The [review](executor-speedups-review.md) found two bugs that e407710 reports and the pools missed.

| Bug | Option | Assessment |
|---|---|---|
| A stale pointer to the first of two temporaries | Temporaries go to the list | Not built. Their order would be an input of the thread's later segments. |
| | Delay their reuse | Not built. Loops would touch more lines, and a block would still be reused earlier than by e407710. |
| | **The host keeps the order of the running segment's frees** | Chosen. The order ends with the segment, so it is no input. It costs a helper call per allocation. |
| An ABA bug after over 16 frees | A bulk site always gets the last 16 blocks back | Not built. One such node makes each later visit of the container new. |
| | A deviation | Not built. It would need one more preemption than e407710. |
| | **Only the blocks of bulk sites count toward the 16** | Chosen. |

Still missed: a stale pointer to a temporary that a later step reuses out of order, and an ABA bug in which both blocks come from bulk sites and over 16 such blocks were freed in a row.

Over the first 100 to 1,300 schedules of two chains, the fixes raised the executed accesses of `read_repair` by 11%, and changed those of the other seven replication tests by at most 1.5%.
In those single runs on a loaded machine, a schedule took 0.94 to 1.25 times as long. A flag per size class could spare the helper call where a thread has never freed a temporary.

## In alternating runs

8e99432b against its parent, in three alternating rounds on 32 idle cores, with four chains per program (`predict_suite --samples 4 --windows 3 --sample-directory`). The chains start at equal keys.
The records cannot be equal, since the pools change addresses and the offers of reuse.

| Core-ms per schedule | Before | After | Ratio of the medians |
|---|---|---|---|
| `raft_log` | 1.57, 1.82, 1.73 | 1.76, 1.94, 1.39 | 1.02 |
| `chain_replication` | 9.83, 9.33, 8.53 | 10.1, 10.3, 9.53 | 1.08 |
| `read_repair` | 11.0, 12.6, 11.7 | 2.22, 2.77, 2.18 | 0.19 |
| `group_commit` | 10.7, 9.78, 9.71 | 11.5, 14.5, 13.3 | 1.36 |
| `snapshot_transfer` | 1.19, 1.87, 1.63 | 1.78, 1.86, 1.77 | 1.09 |
| `crdt_merge` | 2.09, 2.84, 2.69 | 2.38, 2.39, 2.46 | 0.89 |
| `hinted_handoff` | 3.54, 3.84, 3.19 | 3.90, 4.23, 3.65 | 1.10 |
| `shard_rebalancing` | 19.9, 19.0, 18.9 | 18.6, 20.6, 15.4 | 0.98 |
| Geometric mean | | | 0.86 |

All of that gain is `read_repair`'s. `group_commit` was slower in every round, and the others are within the noise, although they execute less.
