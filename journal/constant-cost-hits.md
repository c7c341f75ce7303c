# Cache hits whose cost does not depend on the segment's size

**Problem.** On ordinary storage tests, 63 to 77% of the time went to comparing, copying, undoing and
race-checking the bytes of cache hits, and seven such tests cost 41 core-ms per schedule.

| Design | Verdict |
|---|---|
| Identify inputs by the happens-before history | Not built. One shared counter makes every history new, which is where trace merging already failed. |
| Memory as a hash-consed tree, with memoized match and apply | Not built. Each small write interns a path of nodes, and a scattered write costs a whole page. |
| A state ID per page | Not built. About 100,000 page operations per schedule would be 3 to 15 ms of cache misses. |
| A log of interned images per region of 64 pages, applied lazily | Chosen. At worst it does the old work once. |

Race checks use whole segments as pairs, not regions. With a structure that spans 32 regions and 200 segments,
pairs per region would be 640,000 lookups per schedule against 20,000.

**Measurements.** `profile_executor`, 32 processes on 32 cores, one sample of 8 to 14 s each, in core-ms per
schedule. The samples include cold caches and differ by 10 to 30% between machines. Column A is the design above
alone, under rules without the default deviations. B adds the cheaper misses below, and also the deviations, red
zones and the kernel model, which cost time. C adds dense tables, per-thread address offsets, skipping equal lines
and the key of last writers.

| Program | A | B | C | Work executed, in A | The same with data 100 times smaller, one process |
|---|---|---|---|---|---|
| `compaction` | 24.1 | 16.8 | 18.5 | 2.8% | 0.75% |
| `block_cache` | 11.0 | 10.1 | 9.8 | 0.10% | |
| `ordered_index` | 10.6 | 10.1 | 11.2 | 1.1% | 1.2% |
| `write_ahead_log` | | 7.6 | 6.3 | | |
| `snapshot_isolation` | 6.5 | 5.7 | | 1.0% | 0.33% |
| `state_machine` | 6.3 | 6.4 | 8.3 | 1.3% | 0.35% |
| `anti_entropy` | 1.8 | 2.2 | 2.9 | 0.11% | 0.02% |
| `socket_replication` | | 1.4 | 1.4 | | |

The changes within B and within C were not measured one by one.

**Misses are now the larger cost.** About 1% of the work is executed, at 9 to 14 times its native time, because
these tests make a `memcmp`, `memcpy`, `malloc` or `free` call every few accesses. Three changes:

- The shadow was exactly 2^46 below its data. Both then fall into one L1 set, and probably share the tag of AMD's
  way predictor. A loop that checks a shadow word and reads its data took 5.5 ns per iteration; 6.9 ns with an
  offset of 0x800, 4.1 ns with 0x2a00000, and 3.7 to 3.9 ns with both.
- Short ranges are marked inline with two overlapping updates. `mark_bytes` had been 10 to 19% of the profile, but
  `memcmp`'s helper still takes 12% in `compaction`: most of it was the cache miss on the shadow.
- A page is saved before its first write instead of before its first access.

**Wrong guess.** A small hit takes about 2 µs, and the threads' tables were a power of 2 apart, so conflicts in the
TLB were blamed. Column C shows no gain. `perf annotate` puts over 60% of the comparison on the loads of the entry's
own lines: a schedule's entries exceed the L2 cache, and 32 processes share the L3. The next entries are now
prefetched, which was not measured alone. Smaller entries for stack lines are the next thing to try.

**Review.** A model that had not written the code read it against the arguments in docs/contributors/executors.md and found no
false pass. Two property tests compare the memory with plain copies and the filter with its page-by-page path.

**Tests that passed for nothing.** For ten minutes a red-zone fault sent every schedule to `replay`, and all
comparisons of the two executors passed. They now fail on an unexpected entry in `fallback_reasons`.
