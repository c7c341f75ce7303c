# Hashes from other start values

## Problem

In `log_append`, each entry's hash continues its predecessor's. Another order gives every later entry a new start value, so [reductions](input-relevance.md) missed. That was 65 to 80% of
`log_append_5`, at the limit of 4 cycles per byte, and had been counted as really new work.

## Options

| Option | Assessment |
|---|---|
| Compute the hashes of several schedules at once | Not built. Only the first entry after a switch has a known start value. |
| Recognize known hash functions | Not built. It would fit the benchmark, and miss the next variant. |
| **Prove from the data flow that the accumulator is affine above its low bits** | Chosen. It covers sums, polynomial hashes, FNV-1 and FNV-1a, in 32 and 64 bits. |
| The same over GF(2), for CRCs | Not built. It needs a test that the tables are linear, and no example chains a CRC over long inputs. |

[The page on inputs](../docs/contributors/executors.md#inputs-that-cannot-matter) has the argument. FNV needs a run for each of 256 low bytes, so the gain grows with the life of a process.

## What each change gains

Single runs on a loaded machine, with equal record hashes. Times are per missed segment of `log_append_5`, which hashes 1.2 MB.

| Change | Before | After |
|---|---|---|
| Only the low byte in the key, after 3, 15 and 25 s of one process | 1,780 µs | 1,620, 1,080 and 550 µs |
| The hashes of interned pages in the key, and no probe of those pages: a segment whose reduction is a hit | 170 µs | 40 µs |
| Four lanes: core-ms per schedule of two short chains of `log_append_5`, `_3` | 2.75, 0.80 | 1.73, 0.64 |

The table grew from 2 to at most 32 MiB, since `log_append_5` has 190,000 results. A process touches only the part that it uses.
