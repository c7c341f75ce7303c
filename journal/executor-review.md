# Review of the default executor

**Problem.** A record of `auto` that differs from `replay` can be a false "complete". All existing tests
passed. The runtime was then read against the arguments in [executors.md](../docs/contributors/executors.md), and each
suspicion was written as a small program. Each program below failed before its fix.
[Trace merging](merging.md), which several of them concern, has since been removed.

## Defects

| Program | Cause | Fix |
|---|---|---|
| `plain_read_after_unordered_stores` | Two atomic stores have the same replies and clocks in both orders, so both orders were one trace. A plain read after the joins kept the recorded value. The program has no race. | An event lists the atomically written bytes that it reads, and a prediction compares them with the model. |
| `store_pending_at_snapshot` | Main's first arrival preceded recording, so the model took 0 as the object's initial value. | The arrival is recorded at the snapshot. |
| `unchecked_read_before_equal_stores`, `race_with_store_of_same_value` | A store that changed no byte was not a write for certification. In another order it changes bytes. | Every atomic store writes. Whether an operation wrote is in the event's key. |
| `use_before_large_reallocation` | A large allocation was not an access, so an order with a use after free merged with one without. | It is a write, like a small allocation. |
| `free_before_store_after_fence` | Certification saw only machine accesses, and `free` writes no user byte. | A free of an atomically written object is checked as a write. |
| `atomic_across_cache_lines` | The race filter saw only the first line of a misaligned atomic, in both executors. | It sees both. |
| `writable_constant` | Read-only segments are not tracked, but `mprotect` can make them writable. | Such a program uses `replay`. |
| `cache_overflow` | Evicted pages and line images stay resident in separate pools: 1,237 MiB against a limit of 1,040. | A fragmented process restarts: 893 MiB. |

The first five rows have one origin: the argument for merging treated atomic operations as fully described
by their replies, and the detectors as independent of the order.

The programs in `correct/hidden_state` could not find these defects. They reported their result as an exit
code other than 0, and only passing traces are merged. `random_memory.c` therefore exits with 0 and stores
its digest in an atomic. Before the fixes, 2 of its first 12 batches had differing records.

## Options not taken

- Refusing to certify a trace with a plain read of an atomic is simpler, but any `memcpy` of a structure
  with an atomic member would turn merging off.
- Returning evicted pages to the kernel would add page faults to every eviction, and would not release
  small blocks. The restart raised the CPU time of the first, larger version of `cache_overflow` from
  6.5 s to 10.8 s (one run each, on a loaded 2-core machine).

## No defect found

Reading found none in the decoder, liveness, omitted marks, accesses across lines and pages, whole-page
marks, runs in the race filter, rollback or `munmap`.

After the fixes to merging, 960 seeds of `random_memory.c` gave identical records without a defect and
with a data race, and every race was reported. With a use after free, 7 of the 160 batches had a seed that
neither executor reported. Its only accesses were 32-byte vectors, which Clang does not instrument.

## Second review

It covered polling loops, overlapping atomics, fenced writes, use after return, `rdtsc`, inline assembly, the
shared cache, memoized racy schedules and the callbacks of all sizes. Again all tests passed before it, and each
program failed before its fix.

| Program | Effect | Cause | Fix |
|---|---|---|---|
| `write_before_snapshot`, `page_write_before_snapshot` | False pass of `auto` | The snapshot follows the whole step that creates the first thread. The filter suspected main's writes in that step, but the rerun started at the snapshot, so the reporter never saw them. | A granule that has a history at the snapshot is not watched, and its suspects use `replay`. |
| `destruction_after_return` | Missed finding in `auto` | Certification ordered a return only with machine accesses. `sem_destroy` makes none. | Reported accesses to another thread's stack are checked too, and so are reported reads of atomically written bytes. |
| `dead_flags_in_spin` | 49 schedules instead of 43 | The hook of inline assembly saved the status flags on the stack. Dead flags differ in translated code, so a spin was detected one iteration later. | The flags are saved in TLS. |
| `torn_read_before_waiting_loop` | False pass of both executors | The sites of a loop were bits of one word. A colliding new instruction counted as a repetition and lost its switch point. | The set of sites is exact. |
| `torn_read_through_accessor` | False pass of both executors | After a long bounded loop, a load of a new object at a known instruction counted as part of the next waiting loop. | The first 64 such polls stay switch points. |
| `updates_after_bounded_loop` | False hang in both | Only a poll or a thread switch ended an extension, which suspends the check for starved threads. | It ends 2,048 steps after the last repeated poll. |
| `lock_in_former_atomic` | False race in both | Splitting the cell of a former atomic replaced the clock of a lock in its upper half. | The clocks are merged. |

The comparison of the root hid the defect in the first versions of `dead_flags_in_spin`: if the root
differs, `auto` changes to `replay`. A test of `auto` must have its defect in another schedule.

The random programs missed the first defect because main made no access. Now it does, and both default batches
of `test_random_races.py` fail without the fix. They also copy structures of 3 to 64 bytes, and
`random_memory.c` has overlapping atomics, inline assembly and polling loops.

The shared cache declared a limit on the size of an entry but did not apply it, so an entry above 96 MiB would
have been written past its lane. This was found by reading; `shared_store_test` covers it.

After the fixes, 42 seeds of `random_memory.c` gave identical records without a defect, with a data race and with
a use after free, and 80 seeds of `test_random_races.py` agreed with the oracle.

## Long comparisons of earlier releases

At commit d87c889, `test_random_*.py`, `test_equivalent_schedules.py` and `test_sequential_programs.py` pass with 24 batches, which is over 2,000 programs.
At commit f264df3, the five correct suites of `examples/` ran for 15 s with 8 jobs under `replay`, under `auto`, and under `auto` with `HEDDLE_JOB_MEMORY_MIB=8`.
The 1,720 and 1,565 records that the latter two had in common with `replay` were identical, as were the 123,158 that they had in common with each other.

At commit 00f6191, complete runs of `examples/bench.toml` with each executor also gave identical output of
`heddle schedules --format json`, for all 349,894 schedules. The replay takes 13 core-hours.

Up to release c361bf4, the GCC plugin could [miscompile](../CHANGELOG.md#release-e407710) a program, and commits before df96f13 had earlier scheduling rules.
