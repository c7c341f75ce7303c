# The cost of a miss

The first profiles preceded any change. Each is one run of `perf record profile_executor SUITE NAME 1 6`
on a loaded 2-core AMD EPYC virtual machine, in percent of the samples.

| Part | `crdt_merge` | `shard_rebalancing` | `ordered_index` |
|---|---|---|---|
| The kernel's clearing of new pages | 31.4 | 22.1 | 29.9 |
| Translated code | 28.1 | 22.6 | 18.8 |
| `take_page_marks` | 3.1 | 7.0 | 12.3 |
| `prepare_page` | 1.1 | 4.2 | 3.0 |
| `heddle_on_memcmp` | 3.1 | 4.3 | 0.9 |

- No run evicted anything, so the cache was still growing. A long run probably clears fewer pages per schedule.
- In the last two programs, about 60% of the samples of `take_page_marks` are at the load of a shadow line.
  `prefetch_marks` omits the lines that continue a flagged line, which is a possible cause.

## Pages, parts and collection, after the search loops

Pairs of concurrent runs of `predict_suite --samples 4` on a loaded machine, once each, with equal record hashes. `experiments/cheaper-misses/site_probe.patch` gave the times per segment.

| Change | Measured | Before | After |
|---|---|---|---|
| Blocks of a page or more start at a page | A hit on a transaction of `lease_table_1` | 13.2 µs | 7.8 µs |
| | A miss | 32 µs | 26 µs |
| A free does not load its pages, and the access sets are merged instead of sorted | The destructor of `log_append_1` | 1,350 µs | 730 µs |
| Both | `lease_table_1`, core-ms | 11.4 | 9.8 |
| A part ends after a container's destruction, and saves no dead register | Misses that differ in one saved register, `lease_table_1` and `_2` | 8%, 10% of the time | 2%, 2% |
| No masks for a page with uniform marks | `add_page`, the same programs | 2.0%, 2.2% | 1.7%, 1.7% |
| No tables for an image of two current pages | Listing and hashing writers | 2.0%, 1.2% | 1.1%, 0.7% |

Two arrays of 8 KiB had shared a page, so neither had a chain of interned pages, and each hit copied and compared lines. Chaining a match from one entry to the next became unnecessary.

What remains is flat, and waits for memory: no function has more than 4%. The machine's third-level cache is shared by 32 cores, and a load from memory takes 160 ns.

| Lead | Finding | Not built because |
|---|---|---|
| `generate_keys` misses for a leftover in `rbp`, which `malloc` saves | 2 to 5% of `lease_table_1` and `_2` | Both executors would have to clear it, and the analysis would need the landing pads of exceptions. |
| One undo record for a run of images | Walking and allocating the records is a third of `prepare_page` and `update_page`, which have 5 to 12% | A run could no longer be kept in part. Contiguous records would gain about 2 to 4%. |
| Huge pages from 12 touched pages on, instead of 96 | Tried: the misses of `crdt_merge` and `shard_rebalancing` took 0.84 to 1.4 times as long to run | No gain beyond the noise. |
| Prefetching for `update_page` | The next free and the previous record: 14.2% to 12.7% of `shard_rebalancing`, and 14.9% to 12.8% of `chain_replication`; kept | Images in batches of eight gained only another point. |
| A shorter address computation for scopes | Tried: no gain in `lease_table_3` and `_4` | GCC made it no shorter. |
| A smaller shadow | In `shard_rebalancing`, the collector and `memcmp` spend 9% on loads of the shadow, apart from translated code | It changes every producer and consumer of marks. It is the next structural step for the replication tests, whose misses mostly have new access sets. |
