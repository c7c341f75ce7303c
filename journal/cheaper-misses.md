# The cost of a miss

These are profiles only; no change has been tried. Each is one run of `perf record profile_executor SUITE NAME 1 6`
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
