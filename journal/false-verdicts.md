# Looking for wrong verdicts

This records the reviews up to release 27a20d6. Since then, [trace merging](merging.md) and the scratch directory have been
removed, and [reuse across threads](heap-red-zones-and-reuse.md) is explored.

## Method

The first 240 test programs and their expectations were written from the scheduling rules and the
language standards, before the runtime could be read. Two things made them sharper than "passes or fails":

- A correct program returns what it observed, and the test compares the whole set of results. A missing
  interleaving then fails a test although no schedule has a bug.
- Programs that should add no steps (libc calls, fences, `std::thread`) have the shape of a counter program,
  so their counts are known without running Heddle.

After that came a reading of the runtime, and about 60 throwaway programs in the style of real tests.
The random programs found no fault in the scheduler or the race detector. Their one mismatch was a fault of
the enumerator, which let an assertion after `_Exit` replace the outcome. Every fault below came from a
specific program or from reading.

## Faults

| Verdict | Cause | Remedy |
|---|---|---|
| False complete | `lseek` then `read`, or `access` then `mkdir`, had no switch point between them. | System calls on files are steps. Paths that libc opens for itself are exempt. |
| False complete | A read-write lock that prefers writers was modelled as preferring readers, which hid a deadlock. | A blocked writer joins the waiters. |
| False complete | GCC's `no_sanitize("thread")` removes the instrumentation of atomics too, and a load or store leaves no locked instruction for the scan. | Such functions are instrumented. |
| False complete | `dlopen` could load a library that was never scanned. | Refused. |
| False complete | Clang instruments a weak compare-exchange as strong, so the report named spurious failures that were not explored. | A forced include asks the runtime first. |
| Missed bug | Destroying a condition variable was not an access. Unlocking an unlocked mutex succeeded. | Both are reported. |
| False hang | Fairness reacted only to yields and polls. Two threads that wake each other starved a third for a million steps. | A periodic starvation check. |
| False assertion | The sandbox's denial of `/tmp` or of an undeclared file reached the test as an error. | `/tmp` is the scratch directory; other denials are refusals. |
| False race | libstdc++ counts references to exceptions, and completes `set_value_at_thread_exit`, with uninstrumented atomics. | Wrappers add the edges. |
| False divergence | After a schedule that needed replay, the memoizing executor resumed from the checkpoint behind its end. | No checkpoint after the end. |
| Stuck run | A refused root was retried forever. | It counts as a failed attempt. |
| False refusal | Clang 14 leaves a dead `lock cmpxchg16b` behind each instrumented 16-byte load. | `-mno-cx16`, with libatomic's sized functions in the runtime. Exempting the instruction in the scan could have hidden a real one. |
| Wrong location | A tail call of `free` or `memcpy` removed the faulty line from the stack. | `-fno-optimize-sibling-calls`. |

## The starvation period

A short period makes trees of busy loops small, but forces switches into long finite programs, whose
schedule sets should follow the core rules exactly. With 8,191 steps, no schedule below 16,381 steps is
affected. A longer one with two runnable threads has on the order of 100 million schedules at bound 2.
The price is that a background thread that increments forever gives 32,761 schedules at bound 2.

## Limits that were removed later

| Verdict | Cause | Remedy |
|---|---|---|
| False race | Clocks belonged to start addresses, so a load of one half did not acquire a store of the whole word. Such a store did not enable a spinner either. | Clocks per byte would slow every operation. Bytes are partitioned into cells that split on demand, and an ordinary atomic is one cell. The partition is in the undo log; one that outlived a schedule would make records depend on a worker's history. |
| Missed race | A relaxed write had the time of the preceding release fence, so that reference counts with fences could free their object. | It has its own time and a list of readers, which is consulted only on a conflict. A second clock component was rejected: it would order `fence; x = 1; flag = 1` before a free of `x`. |
| Missed race | The reporter forgot a free when the block was allocated again. | The free stays as an earlier write. |
| Missed race | libc and libstdc++.so access memory for the program. | Wrappers, tested at the last byte of each range and at the byte after it. `std::string` is instantiated in the program. |
| Missed bug | Use after return. | Other threads are suspended, so their stack pointers are known and no function entry needs instrumentation. Merging treats a move of the stack pointer as a write. |
| Missed bug | Any thread could unlock a normal mutex, a spin lock or a read lock. | Reported. |
| Divergence | `rdtsc` was real. | It faults (`PR_SET_TSC`) and reads the virtual clock. |

Together with the new rule for [polling loops](spin-loops.md), these left `examples/bench.toml` at the same
schedule counts and cost: 440 to 455 CPU seconds against 447 to 457, in three alternating runs on 32 cores.
A counter program without work took 7.1 to 10.4 s against 5.9 to 9.2 s; the host was too noisy to tell.

## Ten programs in the style of applications

The first ten models of public bug reports are minimal C. Ten more were written from the manual alone, with
containers, smart pointers, coroutines, log files and computation, each with a buggy and a fixed variant,
spread over both compilers and `-O0` to `-O3`. Eight got the right verdicts; one of those needs bound 3.
The faults were in the code around the atomics, so 32 probes of other libc calls followed.

| Result | Cause | Remedy |
|---|---|---|
| Missed bug | A cache is keyed by an object's address. One thread frees the object, and another allocates its successor ([report](https://github.com/oven-sh/bun/pull/40101)). | None; see reuse across threads below. It is the one program that is not kept as a test. |
| Wrong location | Debian has `gthr-default.h` outside `/usr/include/c++`, so every `std::mutex` step was located there, and all such deadlocks formed one bug. The test of deadlock traces was in C. | It is a system header, and so is `stdlib.h`. Locations are part of a record, so runs of the first release keep theirs; resuming one was checked with that release's build. |
| False crash | `realpath` resolved `/tmp` to the worker's directory, which was under `/tmp` again. | The links look like directories. `getcwd`, which was a constant, is translated too. |
| False assertion | `prctl(PR_SET_NAME)` was ignored. | It shares the name of `pthread_setname_np`. |
| Refusal | `syslog` was "not supported: socket", with no hint at the caller. `getcpu` was "system call 309". | Both are modelled, and a refusal has its source line. |
| Refusal | `getpwuid`, `membarrier`, `shm_open` | Kept. A null result of `getpwuid` would give false crashes, and an ignored `membarrier` false races. |
| False crash | `std::locale("C.UTF-8")` needs files under `/usr`. | None. A refusal would also stop the programs that tolerate a missing locale. |
| Slow | A barrier that spins 2,048 times before it yields: 6,543 schedules in 19 CPU seconds. | The kept test spins once. |

## Second review

All of `src/runtime` was read against the rules, POSIX and glibc 2.36. Each of 17 programs had the wrong verdict
before its fix.

Most false passes have one origin. In `done = true; use(x)`, the use is in the step of the store, so it precedes the
other thread's reaction in every schedule. Only happens-before can find the bug, and only if the reaction is an access.

| Verdict | Program | Remedy |
|---|---|---|
| False pass | `argument_read_after_handshake`, `argument_under_newer_frame`, `thread_local_read_after_handshake` | The end of a frame or thread is checked as a write. |
| False pass | `use_after_done_flag`, `initialization_after_creation`, `relaxed_publication_of_calloc`, `static_data_of_libc`, `destroyed_mutex_after_free` | `munmap`, `fclose`, the initializers and the other calls are accesses. |
| False pass | `condition_destroyed_with_waiter`, `double_join` | Reported. |
| False complete | `signal_after_many_sleeps`: fairness forced each timeout after two sleeps. | Deferred timeouts. |
| False complete | `random_work_in_polling_loop`, `stream_read_in_polling_loop`: state in libc changed, yet the loop was a spin. | Those calls count as writes. |
| False hang | `spinner_holds_mutex`, `spinner_holds_spin_lock`: a spinner was disabled between lock and unlock. | It advances until it has changed the object. |
| False hang | `signal_until_acknowledged`: a new waiter changes no byte of a condition variable. | It enables the signallers. |
| False assertion | `inherited_signal_mask` | Inherited. |

**Frames.** Comparing stack pointers was not enough: the frames of `pthread_join` cover those of a small function
that has just returned. The earlier tests passed because their arrays were large. Callbacks at function exit would
cost every call. Instead, a thread is unwound after each segment once another thread has accessed its stack, through
the cache of the race reporter. Merging treats the frames that differ as written. Without that, `auto` passes
failing schedules of `argument_under_newer_frame`. The cost was measured on five threads that only increment a counter
on main's stack, in three alternating runs on 2 loaded cores: 1.06 to 1.24 CPU seconds against 1.02 to 1.20 for 106,480
schedules of `auto`, and 0.84 to 0.98 against 0.71 to 0.83 for 657 of `replay`.
The first version had two false findings: `relaxed_flag_on_stack`, whose owner reads the last write without
acquiring it, and `node_in_red_zone`, whose variable is below the stack pointer of a leaf function.

**Timeouts.** Leaving timed waits out of fairness until their deadline would make each iteration of a loop that waits
for a timeout a switch point: 10,000 for sleeps of 1 ms and a deadline of 10 s. A deferral adds one choice per wait and
keeps the default. `timeout_among_sleeps`, whose two deferrals both expire, grew from 219 to 385 schedules, and four
programs with periodic timed waits by 12% to 101%. The first version allowed no deferral while the clock was polled, and failed `signal_after_clock_polling`.
The growth is exponential in the number of waits: eight consecutive timeouts beside a sleeping loop have 6,561
schedules at bound 0 instead of 256. Allowing one expired deferral per thread would remove most of them, but would
hide the schedule in which the third attempt of a retry loop succeeds.

**Spinners.** Confirmation did not help: it starts only if no thread is enabled, and its yields let the other thread run
at the same point of each iteration, with the lock held. `spinner_holds_spin_lock` went from 2,584 schedules to 28.

**Wrong guesses.**

- The newest optimizations were expected to have the faults. Reading found none in `memo`, `merge` or `translate`.
- The first `signal_until_acknowledged` retried a timed wait. It has a fair infinite schedule in which each signal falls
  between two waits, so its hang was real.

## Left as limits

- **An ordered stale access after reuse** cannot be told from a valid one without the pointer's provenance.
  A quarantine would find it and hide ABA bugs.
- **Reuse across threads.** With a shared free list, every allocation would depend on the order of all
  threads, which defeats memoization and merging, and its happens-before edges would hide races. An ABA bug
  that dereferences the freed node is reported as a use after free or a race under any policy.
- **255 threads.** Stored switch points are sets of 256 threads, and the number 255 in a stored prefix is a
  spurious failure. Reusing the numbers of ended threads would break their definition as creation order.

`docs/users/support.md` has the other limits.

## Third-party libraries under rules version 4 or earlier

The [library tests](../docs/contributors/validation.md#third-party-libraries), built with GCC at `-O2` and explored at bound 2. Up to release c361bf4, the GCC plugin could [miscompile](../CHANGELOG.md#release-e407710) a program, and commits before df96f13 had earlier scheduling rules.

| Library | Schedules | Verdict |
|---|---|---|
| moodycamel `ConcurrentQueue` | 935 | No bug |
| moodycamel `BlockingConcurrentQueue` | 233 | No bug |
| moodycamel `ReaderWriterQueue` | 1,138 | No bug |
| Boost.Lockfree `spsc_queue` | 131 | No bug |
| Boost.Lockfree `queue` | 659 | No bug |
| Boost.Lockfree `stack`, both threads push and pop | 285 | Data races |
| xenium queue with hazard pointers | 4,123 | No bug |
| xenium set with epochs | 343 | No bug |
| `atomic_queue::AtomicQueue2` | 317 | No bug |
| libcds `VyukovMPMCCycleQueue` | 397 | No bug |
| libcds `MSQueue` with hazard pointers | 122 | Refused by default; no bug with `allow_uninstrumented` |
| GoogleTest, a correct case | 96 | No bug |
| GoogleTest, a lost update | 32 | The failed expectation, with 1 preemption |
| Concurrency Kit's spin lock and ring | 38 and 52 | No bug |
| liburcu | | Refused, with the names of its shared library's functions |

## SCTBench at 00f6191

All 53 programs in `benchmarks/concurrent-software-benchmarks` of
[SCTBench](https://github.com/mc-imperial/sctbench) (commit `d59ab26`), unmodified, with Heddle at
commit 00f6191:

```sh
heddle-cc -O0 -pthread NAME.c -o NAME && heddle run [--max-switches N] -- ./NAME
```

All 29 buggy programs are reported. Of the 24 correct ones, 20 pass and 4 have a real data race, which
SCTBench does not count as a bug. Runs are at bound 2. "Preemptions" is the fewest that the first
finding needs.

| Program | `max_switches` | Schedules | Findings | Preemptions |
|---|---|---|---|---|
| `account_bad` | | 216 | assertion | 1 |
| `account_ok` | | 218 | none | |
| `arithmetic_prog_bad` | | 198 | assertion | 0 |
| `arithmetic_prog_ok` | | 286 | none | |
| `bluetooth_driver_bad` | | 8 | assertion, data race | 1 |
| `carter01_bad` | | 12,812 | deadlock | 1 |
| `circular_buffer_bad` | | 424 | assertion | 1 |
| `circular_buffer_ok` | | 460 | none | |
| `deadlock01_bad` | | 59 | deadlock | 1 |
| `din_phil2_sat` | | 85 | assertion, data race | 0 |
| `din_phil2_unsat` | | 85 | none | |
| `din_phil3_sat` | | 3,684 | assertion, data race | 0 |
| `din_phil3_unsat` | | 3,684 | none | |
| `din_phil4_sat` | 2 | 1,256 | assertion, data race | 0 |
| `din_phil4_unsat` | 2 | 1,256 | none | |
| `din_phil5_sat` | 2 | 5,395 | assertion | 0 |
| `din_phil5_unsat` | 2 | 3,576 | none | |
| `din_phil6_sat` | 2 | 12,350 | assertion | 0 |
| `din_phil6_unsat` | 2 | 8,196 | none | |
| `din_phil7_sat` | 2 | 2,164 | deadlock | 0 |
| `din_phil7_unsat` | 2 | 16,290 | none | |
| `fanger01_ok` | 2 | 3,158 | none | |
| `fsbench_bad` | 1 | 2,640 | assertion | 0 |
| `fsbench_ok` | 1 | 2,432 | none | |
| `indexer_ok` | 1 | 3,147 | data race | 0 |
| `lazy01_bad` | | 609 | assertion | 0 |
| `lazy01_ok` | | 619 | none | |
| `micro_10_ok` | 2 | 1,541 | data race | 1 |
| `micro_2_ok` | | 7 | data race | 1 |
| `micro_3_ok` | | 36 | data race | 1 |
| `phase01_bad` | | 50 | deadlock | 0 |
| `phase01_ok` | | 227 | none | |
| `queue_bad` | | 3,218 | assertion | 1 |
| `queue_ok` | | 25 | none | |
| `reorder_10_bad` | 2 | 8,131 | data race | 0 |
| `reorder_20_bad` | 1 | 571 | data race | 0 |
| `reorder_3_bad` | | 40 | data race | 0 |
| `reorder_4_bad` | | 400 | data race | 0 |
| `reorder_5_bad` | 2 | 366 | data race | 0 |
| `stack_bad` | | 808 | assertion | 1 |
| `stack_ok` | | 880 | none | |
| `stateful01_ok` | | 60 | none | |
| `stateful06_ok` | | 2,950 | none | |
| `stateful20_ok` | | 171,298 | none | |
| `sync01_bad` | | 18 | deadlock | 0 |
| `sync01_ok` | | 51 | none | |
| `sync02_bad` | | 46 | deadlock | 0 |
| `sync02_ok` | | 3,870 | none | |
| `token_ring_bad` | | 2,274 | assertion | 1 |
| `twostage_100_bad` | 1 | 34,651 | assertion, data race | 1 |
| `twostage_bad` | | 58 | assertion | 1 |
| `wronglock_3_bad` | 2 | 411 | data race | 0 |
| `wronglock_bad` | 2 | 9,108 | data race | 0 |

- `reorder_*` and `wronglock_*` fail their assertion only if a thread is interrupted between two plain
  accesses. Heddle does not switch there, and reports the race between those accesses.
- `twostage_100_bad` also reads `data1Value` under the wrong mutex, which is a race with several writers.
- `din_phil7_sat` locks one mutex twice, so it deadlocks before its assertion.
- `micro_*_ok` increment a global variable without synchronization. In `indexer_ok`, main overwrites
  the argument that a new thread reads.
