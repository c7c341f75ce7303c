# Reusing searches within a segment

## Problem

`lease_table` was 148 of the [predicted night's](night-benchmark.md) 312 core-hours. `experiments/cheaper-misses/site_probe.patch` prints the hits and misses of each pair of
code positions. On a loaded machine, a schedule of `lease_table_1` took 21 ms:

| Work | Per schedule | Each | Share |
|---|---|---|---|
| Missed parts of the final replay | 7 | 1.0 to 1.4 ms, or 90 ns per update | 45% |
| Missed transactions | 50 | 50 to 95 µs; 2 µs natively | 13% |
| Hits on transactions that follow no tape | 60 to 100 | 25 to 35 µs | 12% |
| Missed calls of `generate_keys` | 20 | 30 to 70 µs | 5% |

In `lease_table_3` and `_5` the replay was 50 to 75%. So the earlier estimate, that translated code is a quarter of the time, held only for short, cold windows.
A part of the replay makes 9,400 searches for 1,024 keys in a tree that it does not change.

## Options

| Option | Assessment |
|---|---|
| Slices of traces, with the rows' values as data | Not built. It needs a tracer with data flow through memory, and a part per transaction, whose overhead of 30 µs would be most of what remains of `lease_table_1`. |
| `long_runs.patch`, with cheaper hits | Not built. A part per transaction would have nothing to amortize its searches over. |
| The journal's end pointer as a condition | Not built. After the changes below, misses that differ only on the stack were 3 to 5% of the time. |
| A table of results, each with the addresses and values of its path | Not built. Comparing 22 words costs a third of the search. |
| A table, with a mark for the bytes that searches have read | All eight marks are in use. Removing `kWritten` from those bytes for a while needs a log of 22 addresses per miss. |
| **A table for searches that read no written byte** | Chosen. A write to such a byte misses its mark anyway, so the main path of a write has no further test. |

[The translator's page](../docs/contributors/translator.md#search-loops) has the design. It does not help while a tree is built and searched in one part, or where a search calls `memcmp`.

## What each step gave

µs of translated code per 255,000 accesses of `lease_table_3`'s replay. Each pair ran at the same time on a loaded machine, once, with equal record hashes.

| Step | Without the table | With it |
|---|---|---|
| The first version | 657 | 692 |
| Loops with two entries; up to 14 words per result | | 650 to 715 |
| Probes that branch, instead of a chain of `or` in memory; a huge page for the table | 875 | 650 |
| One table for all fragments with the loop; no second clearing of the vector registers | 841 | 563 |

- The first version never applied. A part starts in the middle of the search, so its fragment had the search and the outer loop as one loop with two entries.
- **Wrong guess:** the search was taken to be 55 of 90 ns, and a hit to cost 5. But the search waits for loads, and the rest of the iteration had run in its shadow. That rest is 170 instructions,
  105 of them for the scope of the temporary key. The lookup's own miss in the first-level cache is a sixth of the loop.
- Counters showed 1,660 stored results per part for 1,024 keys. Execution changed fragments at each transaction, and each fragment had its own results.
- Parts four times as long gained nothing before that was fixed. Now a part with 512 stored results is longer; lengthening all parts would have coarsened other programs' reuse.
  Four times instead of twice took `lease_table_1` to `_4` from 12.3, 6.6, 3.9 and 2.2 to 11.3, 6.3, 3.4 and 1.9 core-ms. Eight times lost 5% in `_3` and gained 15% in `_5`.
- Of six seeded defects, two first passed unnoticed, because the test's own bookkeeping ended the epoch. After a change of the test, none was noticed: its loop needed seven words, and a result had six.

## What stands in the way

An update takes 40 to 55 ns on the loaded machine. With parts twice as long, a third of that was the first search of each key in each part, with its mispredicted first marks. A quarter was two dependent loads from the
second-level cache, and a third instructions. Only slices of traces would remove all three.

## The ten costly programs

`predict_suite examples/nightly.toml --program '@(log_append|lease_table)_*' --samples 24` on the quiet 32-core machine, in core-ms per schedule. The first row is from
[the night's benchmark](night-benchmark.md), so the runs did not alternate. Later rows compare whole commits, which include other work on steps and prediction.

| Commit | `log_append_1` to `_5` | `lease_table_1` to `_5` | Core-hours |
|---|---|---|---|
| 4759dfc, the median of three runs | 2.2, 1.4, 1.7, 2.9, 9.4 | 15.7, 10.6, 6.8, 3.5, 3.3 | 219 |
| c0e5ca24, one run: searches, [affine hashes](affine-reductions.md), [aligned blocks](cheaper-misses.md) | 2.0, 1.1, 1.0, 1.3, 2.9 | 11.0, 8.1, 4.6, 2.1, 1.5 | 136 |

The four lanes, the longer parts and the [rule for running ahead](running-ahead.md) came later, and were timed only in pairs on a loaded machine. Applying those ratios to the second row
gives about 105 to 110 core-hours. That is an extrapolation, and about 19 of its gain are from the rule, which helps a window of the benchmark more than a real subtree.
