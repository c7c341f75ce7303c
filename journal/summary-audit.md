# Sealing an incomplete program without reading it

**Problem.** The [parallel audit](parallel-audit.md) reads every record of an incomplete program. On coordinators with four cores, 2.3 billion records took 73 s, and both called themselves slow meanwhile.
A team's night has 20 billion.

## Options

| Option | For | Against | Built |
|---|---|---|---|
| Keep each chunk's summary, and add those up per region of equal coverage | Reads only the edges | A tally per chunk in memory, or a second listing of millions of summaries | no |
| Audit in the background during the run | Simple | Reads all records of the runs that complete anyway | no |
| Take the totals of the compared passes and of the largest other one, and read only what they share | No new state per chunk | One equation per pass, so only one pass with gaps can stay unread | yes |

The observation behind it: counts and digests are sums, and a bug's example is a minimum. So a record that two totals count can be subtracted, and no total needs to be taken apart.
Reading more than is needed is harmless, since the auditor classifies each record by the coverage and not by its chunk. That made the plan a plain subset of the chunk set, which the segments of the full audit already handle.

The unexplored prefixes need no records either. They are the children of all records less the records, by length and preemption count.

## What nearly went wrong

A record at the step limit blocks its children. Summaries counted such children only within the pass's own length, so a deepening pass would have reported them as pending.
Summaries now count the records below the limit. Those of earlier releases have 0 there, and so get the full audit.

A seeded test compares both audits on 2,000 random sets of passes with gaps and overlaps, a third of them with one wrong record. It passed at the first attempt, so I injected defects. It missed one, a skipped comparison of the ancestors: its trees are too small to have many inside an unread chunk. A directed test now changes each record of such a chunk.

## Measured

One synthetic program of 40 threads with `max_switches = 3`, stopped at 40,185,491 records. `heddle report` audits a running run as a seal does, so both builds read the same stored chunks, alternately,
on four CPUs of a loaded machine that also ran the cluster. The builds differed only in this change, and all six reports were equal.

| | Wall time, s | CPU time, s |
|---|---|---|
| Full audit | 5.3, 5.6, 6.5 | 13.5, 14.5, 14.1 |
| Summary audit | 0.4, 0.5, 0.5 | 0.9, 0.8, 0.9 |

The full audit sealed a billion records in 15.9 s on 32 cores. My repetition with this change did not reach a billion within its 250 s, so there is no new figure at that size.

## Not done

- A program with a diverged or blocked record, or one at the step limit, is still read whole. Blocked subtrees could be audited by themselves.
- The cost is that of the shared records. A pass of length L repeats the pass of length L - 1, which is a large part of a tree that is nearly complete.
