# Divided segments

## Problem

With [predictions](predicted-schedules.md), ten configurations of `lease_table` and `log_append` were still most of the
night. Their final checks replay a whole journal in one segment. A schedule that changes the last entry ran all of it
again: `lease_table_1` executed 56% of its accesses in every schedule.

## Design

Such a segment is cached in parts, each an ordinary memoized segment, so the parts before the first changed input are hits.
[The executors page](../docs/contributors/executors.md#divided-segments) has the argument. The scheduler still sees one
step, so no record changes.

Parts of a fixed length are not enough: a computation that starts a few accesses later is divided at other points, and shares
no part with its earlier runs. So a part also ends at the first allocation after a long computation. Each part costs a lookup,
so a policy divides a position in the code only while that is measured to be cheaper.

Ordering the keys by thread first would put schedules with the same final order next to each other. It was rejected without
a prototype, because the key order is a part of the stored format.

## Measurements

Core-ms per schedule from `profile_executor`, single runs. This change alone, for 12 s on a loaded 2-core machine:
`lease_table_1` went from 10.0 to 6.2, and `lease_table_3` from 15.8 to 5.8.

For about two minutes on a 32-core VM, with one process before and two after, at different positions of the tree:

| Program | Before | Executed | After | Executed |
|---|---|---|---|---|
| `lease_table_1` | 27.1 | 56% | 14.8 | 17.6% |
| `lease_table_3` | 27.1 | 34% | 8.7 | 4.7% |
| `lease_table_5` | 18.1 | 9.4% | 2.4 | 0.5% |
| `log_append_1` | 8.8 | | 4.8 | |
| `log_append_3` | 6.9 | | 2.8 | |
| `log_append_5` | 18.0 | | 14.5 | |

The replication tests gained nothing. Six stayed within 30%, and the two slowest went from 28.9 to 34 and from 23.0 to 31.7;
the positions differ, so that does not separate a cost of the parts from the variation within the tree.

The [review](prediction-review.md) found wrong results in the first version.

## In alternating runs

By the method and on the last build of [the changes to a step](step-instructions.md#each-change-in-alternating-runs), with four chains per program, and with `divides_segments` returning false. The last bytes of the record hashes were equal.

| Core-ms per schedule | Undivided | Divided | Ratio of the medians |
|---|---|---|---|
| `lease_table_1` | 19.7, 19.8, 18.6 | 5.79, 5.65, 5.83 | 0.29 |
| `lease_table_3` | 16.0, 15.9, 15.4 | 1.80, 1.75, 1.68 | 0.11 |
| `lease_table_5` | 7.56, 7.77, 7.39 | 0.735, 0.714, 0.720 | 0.10 |
| `log_append_1` | 0.951, 0.991, 0.953 | 0.798, 1.09, 1.00 | 1.05 |
| `log_append_3` | 0.505, 0.605, 0.475 | 0.543, 0.554, 0.531 | 1.08 |
| `log_append_5` | 1.01, 1.11, 0.999 | 0.984, 1.04, 0.981 | 0.98 |

`lease_table` gains 3 to 10 times. `log_append` no longer gains in these chains.
