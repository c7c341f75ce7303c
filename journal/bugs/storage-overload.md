# One run's overload stopped other runs and `status`

**Found by** the night on 1,000 machines (whole-night.md).

**The refusals did not recur.** `bench/synthetic_load.py` ran without a rate limit on one 32-core VM at a47313e, once per row, with six short runs beside it.
Nothing was refused. The workers saturate the same cores, so the waits say little about a cluster, where this has not been measured again.

| Workers | Chunk interval | Records/s | `status`: median, maximum | Short runs |
|---|---|---|---|---|
| 1,000 | 300 ms | 1.5 million | 0.94 s, 2.08 s | 13 to 20 s |
| 600 | 30 ms | 2.2 million | 0.33 s, 0.92 s | 10 to 14 s |

**The failures of `status`** had three causes.

| Symptom | Cause | Fix |
|---|---|---|
| With one node down, `status` of the overloading run timed out | Its write-backs competed with its uploads | They have a queue of their own |
| The same | A read of such a chunk could wait for the lost node | It starts at a node that has listed the chunk |
| After 10 s, workers were `faulty` and got no work of any run; their ranges were run again | A refusal for overload counted as silence | It counts as contact while the spool has room |

**Cost.** Under a lasting overload, workers take new ranges until their spools are full.

**Tests.** `StorageTest.RefreshOfAnOverloadedRunEndsWhileANodeIsDown`, which fails without either of the first two fixes, and
`RecoveryTest.AWorkerServesOtherRunsWhileOneOverloadsTheStorage`.

At commit df96f13, on one 32-core VM, `bench/synthetic_load.py` ran for 45 s with 1,000 workers and a chunk per 300 ms, and with 600 and one per 30 ms. None of
12 short runs was refused; each took 11 to 15 s. `status` took at most 1.3 s.

**State of the refusals.** Not reproducible on one machine, and unverified on 1,000. They have no expected failure, since no known load shows them.
