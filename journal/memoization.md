# Memoizing segments through binary translation

**Problem.** Snapshots leave about half of the steps, and checking them costs more than twice the native
time. A schedule at a quarter of a native run needs most work not to run at all. Reuse is exact only if
every input of a segment is known, and instrumentation misses libc, intrinsics and the stack.

| Way to find the accesses | Verdict |
|---|---|
| Instrumentation; run any segment that calls a library | Not built: `std::map`, `std::string` and `std::thread` all call libstdc++. |
| Page protection | Not built: atomics share pages with data, so inputs would rarely repeat, and each page costs a fault. |
| Rewriting at assembly time | Not built: it has the same gap for libraries. |
| Translating the machine code | Chosen. Only system calls and a few instructions stay opaque. |

**Gain.** Snapshots and memoization together, without merging, in CPU time of the test process per
schedule (one worker, at most 30 s per program): `seqlock` 108 ms under replay and 0.028 ms memoized,
`commit_index` 161 and 0.29, `log_shipping` 274 and 0.41, `lease_table` 161 and 3.8, `log_append` 109 and
2.8. Snapshots were not measured alone, since they depend on the translator's write sets.

**Those samples misled.** The walk starts with the latest switches, whose suffixes are short. Over the
whole tree on 32 workers, `lease_table` costs 12 ms and `log_append` 28 ms. Part of that is the cache per
worker: with smaller payloads, 24 workers used 1.6 to 1.7 times the CPU time of one.

**Bit-exact dead state.** Spin detection hashes the live stack, which has holes with stale bytes. If
native and translated code left different bytes there, the executors would detect a spin at different
steps. So callbacks have defined effects (two registers cleared, a return address below the stack
pointer), and the translator reproduces them wherever a liveness analysis cannot show them dead.
`-ftrivial-auto-var-init` was considered and dropped: it does not cover spill slots.

**Wrong guess.** GCC was expected to announce an unaligned word with `__tsan_unaligned_read8`. It calls
`__tsan_read_range`, which took the slow helper path. Treating word-sized ranges as ordinary callbacks,
together with run-based race checks, took `commit_index` from 4,236 to 16,832 schedules in 4 CPU-seconds.

The same held for structures: `order_book` copies 12-byte orders and spent 59% of its time in the range
helper. With a callback for every size up to 64 bytes, its first run fell from 390 to 174 ms, and a replay
from 384 to 196 ms. Checking the marks without computing the address first, and joining a structure's
callback with its moves, gave about 3% more, which is within the noise. The access counter was suspected of
forming a dependency chain through memory, but a decrement costs 0.15 ns on this CPU.

**Tried and dropped.** Link-time optimization and a loop-free `ThreadSet`, on 4 threads x 12 operations
without work: 11.9 and 14.8 µs per schedule against 13.7 and 16.3, which is within the noise.

**Where it does not pay.** Order-dependent updates of a large pointer-based index. 200,000 insertions
into one `std::map` under a mutex take 280 ms natively. A schedule took 271 ms memoized and 156 ms with
merging, against 640 to 920 ms under replay. Each scattered line costs an 80-byte image as input and as
output, so the cache holds only a few schedules, and applying a segment costs as much as running it.

**Not built.** Reuse within a segment, per loop or per function. It would help a final verification that
visits the same entries in a new order, which is what limits `lease_table`.

## Measurements before release e4369ce

They used `perf`, edited sources or a comparison by hand, so no command of the repository reproduces them.

| Program | Native | Empty callbacks | Replay | First `auto` run | Translated code per schedule |
|---|---|---|---|---|---|
| `log_append` | 54 | 63 | 123 | 117 | 2.0 (first half of the tree) |
| `lease_table` | 60 | 94 | 165 | 123 | 3.5 (first third of the tree) |
| `work_stealing` | 65 | 108 | 172 | 180 | 0.10 |
| `commit_index` | 51 | 78 | 115 | 133 | 0.023 |
| `log_shipping` | 64 | 213 | 295 | 225 | 0.005 |
| `failover` | 59 | 96 | 123 | 89 | 0.011 |
| `mpmc_ring` | 50 | 99 | 126 | 125 | 0.053 |
| `buffer_pool` | 61 | 104 | 143 | 106 | 0.003 |
| `hazard_pointer` | 79 | 252 | 415 | 249 | below 0.001 |
| `epoch_reclamation` | 63 | 105 | 156 | 140 | below 0.001 |
| `seqlock` | 40 | 78 | 115 | 94 | 0.005 |
| `deduplication` | 66 | 162 | 207 | 257 | 0.001 |

These are CPU milliseconds on one worker. The middle columns are one whole run: with access callbacks
that do nothing, with all checks, and with all checks while translating and recording. The last column,
from `perf`, is the work that memoizing whole segments cannot avoid. A memoized step costs about 0.7 µs
with its share of the restore, and [restoring](snapshots.md) a line 20 to 120 ns.

Six of the [library tests](../docs/contributors/validation.md#third-party-libraries), changed to exit with 0, have 317 to
4,123 schedules and no work. On one core of a loaded machine their ratio was 3.8 to 21, start-up included, and
0.8 to 1.2 under `replay`. A native run of these is mostly process start, which `replay` partly avoids.

Replaying all of `examples/bench.toml` takes 16 core-hours. With `heddle schedules --format json`, 34,326
replayed records at its full data sizes and all 349,894 at minimal sizes were compared with those of `auto`.
None differed. That executor neither shared segments nor memoized racy schedules.
