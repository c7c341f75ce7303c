# Why the steps of a known suffix are not skipped

## Problem

When all segments hit, a schedule still takes each of its steps. `libraries.toml` should cost a third of e407710 per schedule. At c74544f, with
[fused steps and omitted stack hashes](fused-steps.md), it costs 0.76 times as much, about the same as before them.

| Core-ms per schedule, two seeds | Schedules in the tree | Measured | e407710 | c74544f |
|---|---|---|---|---|
| `async_logger` | 70,500 | 1,728 | 24.0, 22.8 | 17.2, 15.6 |
| `concurrent_queue` | 81,200 | 1,536 | 43.0, 40.6 | 34.9, 33.9 |

That is `predict_suite --samples 12 --jobs 1`, with both builds running at once on one core of a loaded machine.

## Where the time is

- In `heddle run --jobs 1` of `deduplication_4`, `buffer_pool_4` and `async_logger`, the runtime has 73 to 78% of the CPU time, and the kernel 9 to 15% in the test process.
  The protocol, the explorer, records and chunks have 5 to 10% together, so no change there gains much.
- The scheduler and the model have 25 to 33% in the library tests and `seqlock`, and 12% in `deduplication`.
- A predicted step takes 480 to 730 ns under load, and its profile is flat: the undo log has 6.6%, the sequence hash 6.2%, thread sets 5%, and no line over 1.5%.
- Link-time optimization of the hot units gave 0.98 to 1.00 of the time, and 1.03 to 1.05 with lower inlining limits.

## The bound of skipping

Many schedules end like an earlier one. [A probe](../experiments/steps) measured the share of steps and of time in the longest such suffix that starts at a thread switch.
The last columns also require an equivalent prefix, the case in which the findings and the memory model's state provably agree.

| Program | Steps, % | Time, % | Equivalent: steps, % | Equivalent: time, % |
|---|---|---|---|---|
| `async_logger` | 69 | 41 | 14 | 6 |
| `concurrent_queue` | 46 | 34 | 37 | 26 |
| `mpmc_ring_1` | 45 | 23 | 15 | 5 |
| `mpmc_ring_3` | 84 | 48 | 44 | 13 |
| `seqlock_1` | 53 | 35 | 43 | 25 |
| `seqlock_3` | 84 | 49 | 81 | 45 |
| `work_stealing_1` | 33 | 12 | 22 | 4 |
| `hazard_pointer_1` | 40 | 29 | 23 | 16 |
| `epoch_reclamation_2` | 83 | 40 | 45 | 17 |
| `deduplication_2` | 74 | 47 | 54 | 20 |
| `buffer_pool_1` | 82 | 51 | 54 | 29 |
| `commit_index_1` | 37 | 38 | 17 | 22 |
| `log_shipping_3` | 47 | 33 | 28 | 17 |
| `failover_1` | 28 | 26 | 24 | 19 |
| `log_append_2` | 59 | 14 | 2 | 0 |
| `lease_table_3` | 48 | 4 | 13 | 1 |
| `chain_replication` | 93 | 45 | 45 | 15 |

## Decision

Skipping was not built. Even at no cost it gains at most 2 times, and 1.06 and 1.35 times on the library tests where it is provable.
It also needs a canonical form of the scheduler's state, which has step numbers and vector clocks throughout.

So cheaper steps alone cannot bring the library tests to a third of e407710: without any scheduler or model, two thirds of their time would remain.
The steps of tight loops are [fused](fused-steps.md) instead.
