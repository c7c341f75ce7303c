# An inventory of the state that a schedule can read

A record is a function of the program and the prefix. The default executor runs many schedules in one process,
so each piece of state must be one of these:

| Class | Meaning |
|---|---|
| Restored | A rollback gives it its value at the checkpoint. |
| Key | It is compared before a cached result is used. |
| Reset | It gets a fixed value before each segment or step reads it. |
| Pure | It caches a function of constant data, or affects only the cost. |
| Replayed | A schedule that uses it runs in a fresh process. |

The snapshot can precede the first thread creation, and in a recovery run even the start of the program, so "set once" is no class.

## CPU

| State | Class | How |
|---|---|---|
| Callee-saved registers, `rsp`, `rip`, MXCSR, x87 control word | Key, restored | `Context`. x87 exception flags move to MXCSR at a request. |
| `rax`, `rdx` | Key | The reply |
| Other general registers, status flags, `ymm0` to `ymm15` | Reset | `clear_scratch_registers`, also after each helper |
| x87 and MMX data, tags, status and pointers; AVX-512 vectors and masks | Reset | `xrstor` in `heddle_enter_guest`, unless `xgetbv` shows that they are in their initial state |
| Any of these that are live in inline assembly or at the end of a part | Key | Saved in guest memory around the request. A `syscall` instruction does not preserve the status flags. |
| x87 instruction pointer within a segment | Replayed | If `fnstenv` would store one. `fegetenv` and `feholdexcept` store none. |
| `%fs` base | Reset | From the thread and `Context::tls_source_thread`, which are in the key |
| `cpuid`, `rdrand`, `rdseed`, `rdpid` | Key | Emulated from the thread's number and a counter in guest memory |
| Time stamp counter | Key | A request, made by `abi/timestamp_counter.S` |
| Other bits of `RFLAGS`, `%gs`, protection keys, AMX, `xsave` and `fxsave` | Replayed | `find_unsupported_feature` |

## Guest

| State | Class | How |
|---|---|---|
| Memory, with the heap, libc, TLS and the kernel model | Key, restored | `VersionedMemory` |
| Protections of file mappings, and `munmap` | Restored | `PageProtections`. A rollback resets the exempt pages. |
| Other real mappings, aliased pages, writable code | Replayed | |
| Process and thread IDs, `AT_RANDOM`, the guards | Constant | `remove_process_randomness` |

`hash_guest_state` compares the snapshot with the state of a fresh process: variables, and main's registers, stack, TLS, heap, mappings
and files. Beyond the first 16 MiB of each, it reads only resident pages, up to the first unmapped one of every 16 MiB. If they differ, all schedules are replayed.

## Host

| State | Class |
|---|---|
| `HappensBefore`, `SyncState` and its members, `HeapReuse`'s donors, the race filter, the reporter's histories, `FrameMarks`, the `Detector`'s thread areas and ignored regions | Restored by the undo log |
| `ScheduleState`, the policies, and the class of each heuristic | Restored by the undo log |
| Findings, the interval maps of `FileHistories` and `KernelStores` | Restored from a count in the undo log |
| Fenced writes, the spin detector's visits, `StepSites`, the logs of the race filter and of the predictor, the current tape | Written before they are read, below a count in the undo log |
| `DeviationOffers`, and the members that are marked as lasting for one step | Reset by each step, and by `start_main` |
| The ending, a displaced stale value, unwatched suspects, the open batch of the race filter and its unordered sum | Reset by `resume_after_rollback` |
| The reference tape, its differences and the deferred writes | Reset by a rollback; a checkpoint applies the writes |
| The current loop of `StepFusion` | Reset by a rollback; no checkpoint is taken before its steps are confirmed |
| `ControlBlock`, marks, the watchdog's timers | Reset by each segment |
| Segments, images, answers, witnesses, stored tapes, results of the race filter | Key |
| Stack traces and lists of watched accesses | Key: `rip`, `rsp`, return addresses and frame pointers. A stack with another kind of unwind rule is unwound each time. |
| Stack indexes and groups | Pure: their values depend on earlier schedules, and only their equality is used. |
| Watched granules, the filter of protected regions, and the race filter's sets of pages "of all schedules so far" | Pure: a superset gives the same findings. |
| `SegmentResult::arrival`, the copy of a segment's writes, the unions of the race filter | Pure: functions of one result, or of hashed access sets. An imported entry starts without them. |
| Translated code, crash images by their hashes, results of reductions, decoded instructions, unwind rules, the policies for division, fusion, stack hashes, prediction, references and eviction | Pure |

## Exceptions

| State | Effect |
|---|---|
| CPU time and resident memory | The watchdog's limits; see semantics. |
| The stack area of a thread that an earlier schedule has created stays mapped. | A wild access to it before that thread's creation faults only under `replay`. |
| The x87 pointers that `fnstenv` stores | Some AMD processors clear them at a context switch, so a test that uses them is nondeterministic. |
| `xgetbv`, leaf 13 of `cpuid`, and approximations such as `rcpps` | They show the real CPU, so they can differ between workers. |
