# Misses wait for memory

## Problem

A schedule of `replication.toml` cost 0.63 of e407710's, against a target of 0.33, and `lease_table_1` to `_3` were half of the [night](night-a1b3f8c.md).
Misses were thought to dominate both.

The machine is a shared 32-core EPYC virtual machine. A dependent load takes 5 ns within 512 KiB, 16 ns within 2 MiB, and 150 ns from 4 MiB on, with or
without huge pages. A missed segment touches 100 to 2,700 pages and as many pages of shadow. The first touch of a new MiB takes 0.5 to 1.3 ms.

## The limit

All of `crdt_merge` takes 50 ms natively. The same work took 345 to 430 ms as misses, with recording, and 250 ms when each miss ran 20 times in a row.

`experiments/memory-bound-misses/cause_probe.patch` gives the share of the misses in the timed windows of `predict_suite --samples 10`, and compares each with the
last entry that has the same thread, position and number of accesses. This is one run, before the last two changes below, in percent.

| Program | Misses, of all time | New access count | Other addresses | Equal addresses | In a schedule with a reuse deviation |
|---|---|---|---|---|---|
| `crdt_merge` | 74 | 59 | 34 | 3 | 2 |
| `group_commit` | 66 | 25 | 50 | 10 | 6 |
| `shard_rebalancing` | 64 | 12 | 66 | 22 | 23 |
| `hinted_handoff` | 57 | 7 | 64 | 29 | 23 |
| `read_repair` | 36 | 8 | 75 | 17 | 21 |
| `raft_log` | 11 | 8 | 84 | 9 | 39 |
| `snapshot_transfer` | 10 | 7 | 64 | 24 | 94 |
| `chain_replication` | 8 | 0 | 15 | 84 | 10 |

**Misses dominate only four of the eight programs.** From the first column, free misses would multiply the geometric mean by 0.53, and misses at a fifth of
their cost, about the native time, by 0.64. The mean was about 0.6 of e407710's, so 0.33 needs both misses near the native time and cheaper hits and steps.

## What each change gains

Each commit and its parent ran `predict_suite --jobs 1` three times on the same stored chains. The builds ran at once on four CPUs, and changed CPUs every 250 ms,
since those differ by up to 30%. The figures are ratios of CPU time, as geometric means over the programs. Two equal builds gave 0.95 to 1.05 and 0.96 to 1.02.

| Commit | Change | Programs | Timed windows | With the warm-up |
|---|---|---|---|---|
| 196e5ae1 | The prefetches that GCC had removed | Five | 1.00, 1.00, 0.98 | 0.99, 1.00, 0.99 |
| 8d45afce | Loads of a dense page and its shadow at the first touch | Five | 0.92, 0.94, 0.96 | 0.93, 0.93, 0.95 |
| 3b2e420a | [Inline helpers](exactness-arguments.md#inline-helpers), and short paths of `malloc` and `free` | Five | 0.97, 0.96, 0.98 | 0.95, 0.92, 0.95 |
| 50cb6535 | A plain store of the line's flag, fewer return guards, repeated marks of variables | Six | 0.98, 0.98, 1.01 | 0.99, 0.97, 0.99 |
| 9c6b050d | Division of allocating segments, and a new policy | Six | 0.92, 0.81, 0.85 | 0.95, 0.94, 1.00 |
| 349122a9 | No long bypass after rejected searches | `lease_table_1`, `_2` | 0.94, 0.91, 0.90 | 0.92, 0.92, 0.90 |

The five are the table's first five programs, and the six add `raft_log`. The record hashes of each pair were equal, except those of `group_commit` in the first four pairs,
presumably since its fingerprints have addresses of the runtime. One short chain of each of the eight programs had the hash of `--replay` at 78be664c, also with a job's memory of 680 MiB.

The first and the fourth change are within the noise as a whole. By symbol, the first took `collect_marks` from 5.4% to 2.8% of `shard_rebalancing`, and the fourth the marking code from 6.8%
to 4.5% of `lease_table`. In the third, the inline helpers were about 3.5 points in one run, and the allocator 0 to 2, although it took a quarter off a loop that copies a small map.

- **Prefetches.** GCC takes a function with only `__builtin_prefetch` for pure, and drops its calls. The collector had no prefetch instruction.
- **Dense pages.** 128 prefetch instructions per page changed nothing and cost nothing, presumably because the processor drops them; an [earlier attempt](optimizing-translator.md#what-failed) used prefetches too.
  Real loads took translated code from 30% to 24% of the time, for 2.3%. A load of every second line gained nothing, and loading every page cost `shard_rebalancing` all of its gain.
- **The bypass.** While a tree is built, rejections use up the credit of its [search loop](search-loops.md), which starts a short bypass. If a plain miss took the last credit instead,
  the next 262,144 searches ran without the table.

### Division

Many misses of 20 to 60 ms differed from an earlier entry in a few dozen of 700,000 input words. They are final checks that build or destroy containers, so they never went 65,536 accesses
without the allocator, and were not [divisible](divided-segments.md). Now 262,144 accesses in all suffice.

A part takes 1.7 times as long per access as a whole segment, since it prepares, marks and records the same pages again. Dividing every segment therefore gave 0.63 on `hinted_handoff`, and 1.88 on `crdt_merge`.
The old policy needed 16 whole and 64 divided misses to decide. The new one counts what the hits of parts save, and starts after two misses of a long segment.

| Timed windows, three runs | Ratio |
|---|---|
| `hinted_handoff`, whose final check executes 11% of its parts | 0.63, 0.56, 0.61 |
| `crdt_merge` | 0.80, 0.69, 0.54 |
| `raft_log` | 1.02, 0.82, 0.90 |
| `read_repair` | 0.99, 0.97, 0.93 |
| `group_commit` | 1.03, 0.92, 1.17 |
| `shard_rebalancing`, whose trials fail | 1.14, 1.01, 1.22 |

Eight programs of `storage.toml` had 0.70 to 1.10 with their warm-up, in one run; `state_machine` lost 6 to 8% in two. The threshold applies in both executors, so later temporaries of such a segment count
as shared blocks. That adds reuse deviations: the estimated trees of four storage tests grew by 0 to 1.3%, and the chains of the replication tests kept their records.

## What failed

| Attempt | Result |
|---|---|
| A cache that starts at 256 MiB and grows only when evicted entries miss again (`cache_growth.patch`) | Clearing is 9% of a run of 45 s. But four programs cost 0.95 to 1.01 over 30 s, and six cost 1.09 in `predict_suite`. |
| Parts of 65,536, 131,072 or 1,048,576 accesses, under the old policy | 1.07, 1.04 and 1.03. |
| Huge pages for the code cache, and for heaps from 8 touched pages on | 1.02 and 1.00. |
| Non-temporal stores for interned pages | No difference. |
| About 15 fewer instructions in `lease_table`'s loop of 220 | Its main code took as long as before. |
| **Wrong guess:** the hypervisor disables speculative store bypass | A loop with a late store address ran as fast as one without. |
| **Wrong guess:** a smaller shadow is the next step | With an eighth of the data, an access of `crdt_merge` was only about 15% cheaper, and one of `group_commit` no cheaper. Not built. |

## What stands in the way

At 78be664c the suite cost 0.56 of e407710, in one pair of consecutive runs of six chains per program on the loaded machine: from 0.42 for `snapshot_transfer` to 0.87 for `group_commit`.

A miss is flat. With the warm-up, translated code is about 30% of the time, the preparation of pages 9%, the kernel 15%, and collection, recording and helpers about 5% each. No further lead
was worth more than 2 or 3% by itself. The larger gains need less new work:

| Lead | Size | Why it was not built |
|---|---|---|
| Reuse of a segment at other addresses | At most the third column of the first table | Exactness needs to know which words are pointers, in every instruction. Equal access counts also include permutations of nodes. |
| A short last part for segments of 20,000 to 250,000 accesses | 22% of `hinted_handoff`'s misses in one run differ only in the pointer to the reply channel | Such segments would have to be divisible, which changes the rules for most temporaries. |
| A free list's head as a value that is only copied | Probably most of the 22% of `shard_rebalancing` | A hit would have to patch its outputs. |
| Translated code shared among processes | Not measured; the first tier's code is about 1% of the time | A process of these tests lives for minutes. |
