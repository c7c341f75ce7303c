# Sharing segments between the slots of a machine

**Problem.** `log_append` cost 26 core-ms per schedule on 32 workers. One worker on the whole tree, with
payloads 50 times smaller, spent 29 µs per schedule in translated code, which extrapolates to 1.5 ms. Each
worker ran for itself the segments that the others had run.

| Design | Verdict |
|---|---|
| One cache in shared memory, with pointers valid in all processes | Not built: eviction needs every process to release a generation, so a paused one holds up the rest or the memory. Shared memory also has no huge pages by default. |
| Share merged traces, which are small | Not built: only 42% of `log_append`'s schedules merge. |
| Memoize parts of segments | Not built: in `lease_table`, the addresses of a shard's map nodes depend on the previous shard's free list, so its parts would not repeat either. |
| Private caches, and a lossy shared store of encoded entries | Chosen. Each process writes its own ring, readers verify hashes, and nothing is locked or collected. |

**Gain by itself.** 32 cores, three alternating runs of commits e2432d7 and 9eeb0b7. CPU-seconds:

| Program | Private caches | Shared |
|---|---|---|
| `log_append` | 751 to 787 | 185 to 216 |
| `lease_table` | 318 to 332 | 154 to 156 |
| `work_stealing` | 30 to 35 | 11 to 13 |
| `thread_pool` | 52 to 66 | 20 to 21 |
| `order_book`, as a ratio | 1.0 to 1.1 | 3.2 to 3.4 |
| `inverted_index`, as a ratio | 5.0 to 5.6 | 3.7 to 5.4 |
| `bench.toml`, wall seconds | 39.2 to 39.4 | 13.8 to 15.1 |

Workers on separate one-core machines gain nothing from this.

**A loss.** `inverted_index` became slower. Its segments read hundreds of pages and rarely repeat, and a
lookup fetched all input pages of a candidate before comparing one. Pages are now fetched in growing batches
until one differs.

**Wrong guesses.**

- A follower was expected to catch up with the slot ahead of it and then repeat all its work, which would
  have needed markers for running segments. `lease_table` costs what the one-worker extrapolation
  predicts (5.2 against 4.9 ms), so they were not built.
- Clearing new pages was 20 to 31% of `inverted_index`'s first seconds, which suggested a cache that grows
  only on demand. With the limit at 128 MiB, `bench.toml` took 14.5 to 15.3 s against 15.8 to 17.0, but
  `inverted_index` 648 to 660 CPU-seconds against 457 to 627, and a 12 s sample of the nightly trees 252,000
  to 263,000 schedules against 271,000 to 365,000. The limit stayed.
