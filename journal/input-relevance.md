# Dead registers, reductions, and values that are only compared

## Problem

[The study of new work](new-work.md) bounded three designs: ignore registers and stack slots that are dead or only saved, treat a value that is only compared as a
condition, and reuse calls. `experiments/input-relevance/miss_probe.patch` shows what the misses of e407710 differ in, as shares of the miss time in one chain of subtrees:

| Program | Segment | Share | Differs from an earlier entry in |
|---|---|---|---|
| `log_append_1` | The checksum of the new entry | 26% | Really new |
| | The checksum of the previous entry | 28% | Nothing equal exists, but another segment has just computed it |
| | Generating the payload | 24% | `rbp`, the last checksum, which the second instruction overwrites |
| | The destructor | 19% | The order of the entries |
| `log_append_5` | Parts of the two checksums | 41% | `rbp`, the start value in the other copy of the loop |
| `lease_table_1` | Parts of the replay | 55% | Addresses (42% of those), the journal's end pointer (11%), or really new |

**There are no calls to reuse.** At `-O2`, GCC inlines the checksum twice, with other registers, and the whole replay into `main`. The unit must be the loop.

**Saved registers hardly matter.** In seven of the eight replication tests, misses that differ only in registers or the own stack were 0 to 10% of the miss time, and 15% in the last. Reusing
those needs a patch of each output that holds a copy, since dead stack bytes are part of the state. That was not built. A dead register needs no patch, and covers `log_append`'s case.

## Reductions

| Option | Verdict |
|---|---|
| A part per loop, keyed by its position | The two copies have different positions. |
| The hash of the instructions with renamed registers | Copies differ in their induction variables too, as GCC's two forms of one CRC loop do. |
| Value numbering of the data flow, with arrays as leaves | Chosen. It also makes the key independent of the address. |

The last iteration runs as translated code, so flags, temporaries and the effects of callbacks need no model. A hit of 1.2 MB took 0.39 ms, for the hash, the marks and the
recording, against 2.0 ms for a miss. Loops with vector registers, stores, or a table in writable memory are not covered.

The first differential test detected none of its seven seeded defects: its tree had only the root, which is always replayed. The first test of the frame pointer
missed its defect too, because records have no stacks; the race is now in a library header, so its location is the caller.

## Gain

Core-ms per schedule from `predict_suite --samples 2 --seed 3 --windows 2` at fdcf3c0. The builds ran at the same time on a loaded machine, where equal runs differ by up to 50%.
The last three have equal records; the first has the allocator of e407710 and the same number of schedules.

| Build | `log_append_1` | `log_append_3` | `log_append_5`, two runs |
|---|---|---|---|
| No pools, dead registers or reductions | 4.8 | 9.4 | 16.4 |
| Without reductions | 3.1 | 8.5 | 14.3, 22.2 |
| Without dead registers | 3.1 | 5.0 | 17.8 |
| All | 2.1 | 5.3 | 15.0, 10.8 |

Five alternating runs of `predict_suite --samples 3 --seed 4 --windows 2 --jobs 4` compare the first build with the last, over equal numbers of schedules.
They ran on a shared machine. The figures are medians and ranges, in core-ms per schedule:

| Program | None | All | Ratio of the medians |
|---|---|---|---|
| `lease_table_1` | 12.8 (12.4 to 37.7) | 16.2 (9.9 to 25.3) | 0.79 |
| `lease_table_3` | 6.5 (5.5 to 12.5) | 7.3 (4.1 to 11.2) | 0.89 |
| `log_append_1` | 3.6 (2.6 to 7.8) | 3.1 (2.2 to 6.8) | 1.16 |
| `log_append_3` | 3.0 (2.7 to 4.4) | 3.1 (1.9 to 3.6) | 0.97 |
| `log_append_5` | 12.6 (10.2 to 18.0) | 8.2 (4.7 to 9.1) | 1.54 |

## The end pointer of a loop: measured, not kept

After the [pools](heap-pools.md), the journal's end pointer and address were 36% and 14% of the miss time of `lease_table_1`'s replay, and 21% and 10% of `lease_table_3`'s.
Variants of the test (`lease_table_oracles.patch`) bound the gain. These are core-ms per schedule from `predict_suite`, with four samples, in one run on a loaded machine:

| Variant | `lease_table_1` | `lease_table_3` |
|---|---|---|
| Unchanged | 25.8 | 9.7 |
| Journals at fixed addresses | 23.5 | 7.3 |
| And no end pointer | 25.9 | 4.9 |
| A model without a search, which bounds the reuse of control flow | 17.9 | 3.1 |

`long_runs.patch` needs no conditions in the cache. Rare code after 49,152 accesses of hot code is taken for the step of an outer loop, and gets a part of 16 accesses. The inner loop's
part then reads neither the address nor the size. The executed share fell from 13.7% to 9.0% in `lease_table_2`, and from 6.9% to 5.0% in `lease_table_3`, with equal records.

The time did not follow. `predict_suite --samples 4 --seed 2 --windows 6` gave 13.7, 16.9, 1.3 and 1.6 core-ms for `lease_table_2` to `_5` without the patch, and
20.4, 12.9, 1.5 and 2.7 with it, in one pair of concurrent runs.

It makes 3 to 8 times as many parts, and a hit on the model's 1,000 scattered lines costs 10 to 45 µs. No last few writers cover such an input, so each new log is compared by its bytes, and for
that `update_page` copies every image. With a short part of 128 accesses it was worse still: its direct writes broke the chain of interned pages.
The patch should pay once such a hit costs a few microseconds. Chaining a match from one entry's inputs and outputs to the next entry's inputs would do that.

## Not built: reusing control flow

`lease_table`'s replay takes the same paths through the same tree in every schedule, and only the rows' values differ. A trace of one transaction, sliced to the instructions that reach no
branch or address, would replace each search by five instructions. The oracle above bounds that at 1.4x and 3x. It needs a tracer with data flow through memory, and a way to apply stored marks inside a running segment.
In `lease_table_1`, translated code is now only a quarter of the time; the rest is the recording and applying of its 415 small transactions.
