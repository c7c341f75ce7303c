# The fixes of earlier releases

The changelog once listed each fix, in 4,900 words. It now states their net effect. These are the lists as they were written; [bugs/](bugs) has the investigations.

## Release e407710

Storage:

- A storage node that has lost a table file, through a damaged MANIFEST or a backup copied over its directory, now recovers it.
- `retention_disk_mib` counts shared files once, and deletes runs only while a node really holds more.
- A local store that has lost synced writes fails with exit code 4 and keeps its files. Any damage can be salvaged, and commands warn
  after a salvage.
- A salvage no longer drops every run of a large store, or after a kill or a full disk.
- With full disks, also after a restart, `list`, `report`, `cancel` and `delete` work, and a deletion frees space. `cluster status`
  shows full nodes as `faulty`, and exits with 4 if no majority takes writes.
- A local command ends with the cause if its store is full, damaged or removed.
- A refused `resume` of an earlier release's run no longer changes its record.
- A storage node refuses the directory of another cluster. One storage node of another protocol version counts as down.
- A finished local command does not cancel a later `resume`, a CTest timeout does not kill the shared server, and `heddle` works with
  SIGCHLD ignored.
- A paused coordinator does not extend a run's deadline.
- A worker continues a run that it has executed while only lagging storage nodes are up.
- A salvage loses only the damaged blocks of a table file, and a local baseline that has lost a chunk is explored again.
- Lost writes are detected in a local store of an earlier release too.
- `delete` frees space on a disk that cannot hold a copy of the newest table files.
- `retention_disk_mib` no longer deletes a run because of uncompressed write buffers.

Workers and the cluster:

- A submission runs a program's dynamic loader and audit libraries in the sandbox, and workers read symbols and DWARF data there.
- Test processes drop root's capabilities also without `CAP_SETPCAP`.
- A run with many bugs and much output ends. A result that cannot be stored blocks its prefix with the cause. A report keeps up to 64
  MiB of output per program and 256 MiB per run.
- A worker detects damaged or removed files in its cache and work directory, and downloads them again instead of reporting false bugs.
- A worker with a small disk evicts old programs, and a full `shared_cache_directory` blocks nothing.
- One worker's temporary fault no longer turns pending prefixes into blocked ones, and `status` shows the blocked prefixes of a running
  run.
- `run`, `resume` and `cancel` wait through an outage that begins just after their request, and commands reach any live coordinator.
- `drain` accepts a silent worker after a coordinator's restart, and `--jobs` holds after a worker's pause.
- A run whose description is near its size limit can be resumed.
- Submissions work over slow uplinks.
- `cluster init` refuses an edited file with two replicas on one host, removes moved nodes' keys from bundles, and honours any
  `certificate_directory`.
- A worker recreates its removed data directory.
- A worker verifies its program's files before every chunk, and shares segments only with executors that use the same files.
- `cluster init` revokes the former key of a moved or removed node.
- `status` works with more bugs than fit in one message, and its count is exact with over 100 divergences.
- A run that overloads the storage no longer makes workers faulty, or delays its `status` while a storage node is down.
- When memory runs out, the kernel kills a test process before the worker.
- A run no longer stops making progress when the estimates of its tree contradict each other.
- A local store of an earlier release is checked for lost writes on a full disk too, and a salvage that cannot fit no longer locks it.
- A storage node refuses another cluster's directory of an earlier release, with two exceptions.
- `cluster init` revokes a moved node's key without its old bundle, and none of a copied bundle.
- A submission gives up on a dynamic loader after 60 s.
- A result above 1 GiB is sealed. Results above about 16 MiB have format version 3.
- `delete` frees a table file that exceeds the free space, if the file's remaining data fits.
- A schedule that failed temporarily is retried while its program has other work.
- Spooled chunks survive a worker's power loss.
- One coordinator with old certificates no longer ends a waiting `run`.
- One cut link between a worker and a coordinator no longer stalls a run.
- Runs stay readable after a change fails on storage disks without a free byte.
- A node that cannot create its directories for lack of space exits with 4, so systemd restarts it.
- `retention_disk_mib` deletes no run in the first 15 s after its seal.
- `cancel` does not wait for a run that another command has resumed.
- Ctrl-C during an outage says that the run may still be running.
- A stop lets a worker shorten its last sample for up to 1 s.
- A local store of an earlier release that has dropped a table file with only a deletion or a catalog change is salvaged once there is space.
- A coordinator that is cut off from storage yields the leadership even if no worker accepts work.
- A run with `--jobs` ends although no worker reaches all coordinators.
- `cluster init` revokes a moved node's key even if its bundle from an earlier release was renamed, or that release has rotated the keys.
- After disk replacements, restarted coordinators can read the runs from disks without a free byte.
- A `cancel` that has taken effect says so if the cluster then refuses its certificate.

Compilers and CMake:

- The wrappers drop other sanitizers' ignore lists, which removed Clang's race checks; `-gsplit-dwarf`, which gave different bugs one
  ID; and profiling options. They read response files, and precompile a header that is their only input.
- `heddle_add_test` compiles each copy with the definitions and flags of its original's directory, drops `--coverage` and sanitizers as
  the wrappers do, accepts imported targets of a library's directory, waits for generated files, leaves source properties alone, and
  keeps empty arguments and semicolons.
- `heddle_add_test` copies custom properties that generator expressions read, `LINK_LIBRARY_OVERRIDE`, direct link items and the
  libraries inside any generator expression.
- An invalid index is found if the element is passed or returned by reference, and with Clang before a one-byte member and in the first
  member of a global. So is pointer arithmetic, `memcpy` or `strcpy` past an array, in the function that takes the array's address.
- A use after scope is found if the owner passes the stale pointer on.
- Clang's speculated loads give no false races, and a `__sync` builtin with an atomic update in an argument stays a full barrier.

Time and loops:

- A failed check is a timing assumption only if its control schedule takes the prefix's entries and passes that check. Bugs after timed
  work, after a poll of the clock or behind a timer's handoff were excused. Rerun tests that had timing assumptions.
- The verdict names `max_loop_iterations` when the starvation check or a limit on ineffective yields removes a choice. While no
  deadline is pending, a finite loop without polls keeps its switch points up to three quarters of `max_steps`.
- A periodic or idle thread that writes shared state is no longer frozen as a spin, which hid assertions and uses after free.
- Fixed false deadlocks after a write lock that prefers writers and in signal handlers that wait, false failures of loops that poll a
  mapped file or a robust mutex, and false hangs of workers that yield inside a spin lock.
- A lease beside a periodic timer, a late reading that prolongs a stall, and `SIGPIPE` after a long stall can be timing assumptions.
- Work that a timer cancels is no bug behind a progress check of any length.
- Readers that back off from a read-write spin lock give no `hang`.
- The consumers of an endless producer are not cut, and an endless poll of an `exception_ptr` is a `hang`.
- A timerfd can expire together with another event, and a periodic one can overrun.
- A race with the expiry of a lease or with a second sweep is `blocked` (exit code 3), where it was a timing assumption. So is a test that sets state after taking a lease, if an expiry resets it; a `timing:` suppression accepts it.
- A late clock reading no longer excuses a failure that needs less than `max_stall` in all.
- No false bug for an expiry after consecutive short stalls, or for `SIGPIPE` after finite work.
- Stream output, locking stream input, `fopen`, `fallocate` and the fortified `open` and `read` are cancellation points; `syscall` is none.
- `fstat`, `lseek` and `FIONREAD` on a redirected standard input block the schedule.
- Handlers with `SA_ONSTACK` run on the alternate stack.
- Stale reads and delayed stores reach more than 256 candidates, at a higher bound.
- Another thread's change, or the end of its condition wait by a timeout or a cancellation, can fall inside an iteration of an idle polling loop. Check-then-act bugs against such a monitor passed.

Executors and models:

- The default executor could miss a bug, or call a deterministic test nondeterministic, after a weak compare-exchange before the first
  thread, or with `long double` values in inline assembly or `fegetenv`.
- Functions with `alloca` or over-aligned variables could get another caller's stack, which hid deviations and gave false uses after
  return.
- Inline assembly keeps x87, MMX, AVX and AVX-512 registers across fences, locked instructions and `syscall`.
- Calls of several threads on one `FILE` interleave. Custom streams and `fflush(NULL)` give no false race.
- Several mappings of one shared page are the same memory for locks, futexes, atomics and the race check.
- Newly found: interleaved large writes to a Unix socket; races with `mprotect`, on `pmr` resources and on the first byte of a once
  flag; a stale pointer across a small `realloc`; a random seed on main's stack, in its TLS or in a mapping.
- No false bug from a program's own `malloc`, shared locale facets, an atomic load of a word that `pwrite` has written, a read after a
  relaxed store has announced the write's end, or `mremap` in place.
- `mallinfo`, `getrusage`, `times`, `sigaltstack`, `SIOCOUTQ`, the uptime, and invalid clocks and scheduling parameters give modelled
  results instead of constants.
- The verdict on monitored code no longer depends on `HEDDLE_JOB_MEMORY_MIB`.
- `FUTEX_WAKE` follows Linux in its count and its private flag, and a load after a futex wait is no older than its comparison.
- Newly found: races on `std::thread` objects and with `pthread_key_delete`, a detach during a join, and races behind the release of a
  shared exception.
- An ABA bug is found at a thread's first 16 allocations of a size class, instead of three.
- A thread's use of its own variable after the end of its scope is a `use_after_free`.
- Global and local arrays have red zones, so overflows through pointers and libc calls such as `snprintf` are found.
- Stale pointers are found if the block was reused before the first thread, and across a block's first `realloc` after 4 MiB of other moves.
- A thread's `mmap` can reuse the address of its last `munmap` (ABA), and `munmap` no longer hides races.
- Threads that share the sequence of `srand` are interleaved, and unordered calls of `drand48` race.
- Races are found through `new (std::nothrow)`, the destruction of a `pmr` arena, stream extraction, `getline`, `open` and `is_open`, libc++'s `exception_ptr`, `fxsave` and `xsave`.
- A suppression for one global variable no longer hides the races on others at the same instruction.
- Uninstrumented standard templates that the test calls are monitored beside a test framework too.
- An uninitialized lock is found in the first and last 16 KiB of a heap block, instead of the first 512 bytes.
- `set_value_at_thread_exit` gives no false race. The fingerprint covers all of a stored 16-byte value.
- Newly found: a use after free or race that only `membarrier` seemed to order, as in RCU with an asymmetric fence.
- Newly found: a torn record on a `FILE` that its opener publishes through an atomic or a lock. The verdict names `max_loop_iterations` where later calls lost their preemptions.
- Newly found: stale reads after a thread relocks its own mutex, after an unrelated or deferred `seq_cst` fence, in two readers, and of more than 8 stores after a change of the access size.
- Newly found: a torn read of a file at any of its first 255 page boundaries.
- Newly found: `EADDRINUSE` when a TCP server restarts without `SO_REUSEADDR` while a connection is open or in `TIME_WAIT`. Such tests fail on Linux too; set the option.
- The cause of a blocked schedule names the first race or memory error that the schedule has found.
- `open`, `connect`, `writev` and similar calls are cancellation points. A reused descriptor number and the end of a duplicated pipe give no false race.
- A suppressed access hid its thread's other accesses to the same bytes. Rules saw only 48 frames, and now see 256.
- A use after return passed in the variable's own thread, and under the frame of `pthread_join` or another library call.
- Races passed through `setjmp`, the `ucontext` functions, `dlsym`, `backtrace`, `nanosleep`, `eventfd_read`, `readdir`, a C++ stream's flags, the error codes of `std::filesystem`, floating-point `to_chars` and `from_chars`, and assembly that names a thread-local variable.
- Pages that another thread had unmapped were never reused.
- GCC made a weak compare-exchange of an odd size strong if an argument had a comma.
- A new thread never got the `pthread_t` and the thread-local storage of a joined one.
- Races passed on wide streams and on the targets of their extractions, and `std::wcout` had false ones.
- A stream's use of a freed `setvbuf` buffer passed.
- `freopen`, `tmpfile` and the `_unlocked` reads are cancellation points.
- inotify is refused by name.
- With GCC, a use of a loop's variable after its scope passed if a local pointer had kept its address.
- Races passed through inline assembly with a negative numeric offset from `%fs`.
- The default executor could call a nondeterministic test complete if its seed lay behind 16 MiB of other data.
- With Clang, a use after scope passed for a compound literal, or a variable that a `goto` or `switch` bypasses.
- A use after return passed in a stack of more than 1,024 frames.
- Races passed through Key Locker and, with Clang, AMX's tile configuration.
- With GCC, `sigsetjmp` or `getcontext` on a loop's variable was a false use after scope.
- Assembly functions without unwind information saw the real CPU.

Commands and reports:

- doctest ranges, enabled `DISABLED_` cases and `--program` patterns across a slash select the right cases. A GoogleTest shard without
  cases, and two libraries with one file name, are refused.
- A fault under the signal handler of Catch2 or doctest is a `crash`. A skip in GoogleTest's global environment marks the cases as
  skipped.
- Overloads and a framework's exceptions get distinct bug IDs. IDs survive other optimization levels, new members and inserted test
  cases. `diff` says `fixed` only if the later run checks as much.
- `replay` and the timelines have the run's verdict, and a delayed store shows its own value. A bug's example keeps its output and
  deviations after `--fail-fast` or a killed process.
- The commands of `export`, of a long sampled prefix and of an HTML report work as printed. `files = ["."]` omits the data directory.
- A bug's card shows only its own evidence, and the list of runs names the loop limit that was reached. `estimate` marks times that are
  lower bounds.
- A relative `LD_LIBRARY_PATH` of the shell starts at the shell's directory. It started at the suite's, so another library could be tested.
- A failure that doctest or Catch2 expects no longer makes a later failure `known`.
- An exception that a test framework reports is located at its `throw`.
- `diff` says `unverified` for a bug that a new memory bug or an equal line may hide, or that has moved to another case's name.
- A bug's ID no longer depends on the checkout's name or on the spaces in an assertion.
- Sources below `lib/heddle/`, `lib/gcc/` or `include/c++/` keep their locations.
- `--catch2` works with `--warn NoTests` and with a program's own argument that has a comma. It marks a `SKIP` under any reporter.
- Blocked and diverged samples are counted in the summary, and are an `error` in JUnit.
- A suppression such as `race:Class::method` matches an inlined method of a class in an unnamed namespace.
- A deferred `heddle_add_test` keeps the per-source options of the project's own targets.
- The command of `export` works for a directory with a colon. The report of a run of earlier rules advises `export`, not `resume` or `replay`.
- The dashboard can load the timeline of a bug with a long prefix, and draws at most its last 1,000 steps.
- `--baseline` does not reuse a result after a file appears that the test had looked for.
- `diff` says `unverified` if a file has gained or lost `NDEBUG`, and for a race or memory error that a remaining one may hide.
- The exceptions of one `throw` that a framework reports are one bug, whose message lists up to 20 further texts with a prefix. A further text makes it `new`.
- A bug stays `known` after shifted lines if its exception names a source line, after its races on several variables are reordered,
  and in another checkout if its file is a copy of an external header.
- `heddle_add_test` keeps the backslashes and quotes in a generator expression's value.
- An empty pattern in `allow_uninstrumented`, as from a false condition of CMake, accepted all uninstrumented code. It now accepts none.
- `heddle_add_test` accepts a target's directory, such as `$<TARGET_FILE_DIR:log_test>`, in `WORKING_DIRECTORY` and `SUITE`.
- `replay --gdb` shows each thread's own thread-local variables.
- The refusal of Catch2 3's `-o` and `-v` names those options.

## Release c361bf4

- A use after the end of a scope is found in functions that call `setjmp`, and in stacks of up to 1,024 frames.
- Races are found through more of stdio, through pthread attributes and deadlines, and through `dladdr`.
- The blocks of a cleared container can reach another thread.
- A root whose long finite work is cancelled by a watchdog is `blocked`, and no longer a bug.
- A loop that polls the clock no longer uses up a short deadline at no cost while another thread has work.
- Prebuilt Catch2 3, and prebuilt libraries with local statics such as Snappy, need no `allow_uninstrumented` pattern.
- A run that overloads the storage nodes no longer causes refused writes for other runs or for the catalog.
Missed bugs:

- `auto` passed an atomic store to a read-only page, on which `replay` crashes, and differed from `replay` on aliases
  that `mremap` had made.
- Not explored: a `seq_cst` payload behind a weaker flag, stale reads across atomics of different sizes, spurious failures of
  a large weak compare-exchange under GCC, and preemptions in a long finite scan.
- A use after free is found after any number of reuses, and among blocks of up to 1/16 of `memory_limit_mib`.
- A read of a file is ordered only after the writes whose bytes it returns.
- Deadlocks behind one wait wrapper, checks of one test case, lambdas, files of one name, and lines of one function get
  different IDs.
- `diff` does not call a bug fixed that became a timing assumption.

False bugs and refusals:

- Correct tests failed after many clock readings or checks of a flag, with a long timeout right after a short wait, in a
  loop that polls a `sig_atomic_t`, and after a handled `raise(SIGABRT)`.
- `sample` reported a hang while a thread was runnable.
- Calls on a file raced because of an idle mapping.
- Holes (`SEEK_HOLE`, `st_blocks`), `madvise` and `mprotect` on file mappings, `O_DIRECT` and `/proc/self/fd` behave as on Linux.
- One access larger than `memory_limit_mib` blocks the schedule and is no crash.
- A Catch2 filter may have commas, and a case name may start or end with `*`.
- A fragmented cache no longer ends the memoizing process.

The cluster:

- No delayed attempt of `run`, `cancel`, `resume`, `delete` or `drain` takes effect after the command has succeeded or been
  refused. A refused `delete` could remove its run later.
- `heddle drain` fails, instead of waiting forever, if the drain is undone meanwhile.
- Retention no longer deletes a run that was resumed while the leader was paused.
- Simultaneous `resume` commands all succeed, one after the other.
- `--baseline latest` selects the next run if the latest one is deleted or resumed meanwhile.
- An etcd node whose data is removed while it runs rejoins by itself. A member without data never reuses a member ID, and a
  new etcd cluster has a new cluster ID.

## Release f811b3c

- The dashboard keeps selections and scroll positions, shows the totals of running runs, retries timelines, and gives
  replay commands with absolute paths. Timelines mark the threads of a race or a deadlock.
- `--gtest` passed failing cases whose names have `:`, `-` or a space, or whose `main` prints first. Skipped cases are marked.
- `auto` could differ from `replay` for programs with static objects, and `replay` reported bugs that did not reproduce.
- Missed findings: races on large blocks of `calloc` and `realloc`, the unlock of another thread's read lock, and more than 64 in a schedule.
- False findings: a thread's supplied stack was ignored, and a condition wait crashed instead of returning `EPERM`.
- A race in recursive code, and a program's input files, took quadratic time.
- A key with many dotted parts crashed the suite parser, and a CR did not end a suppression file's line.
- A failed compare-exchange of a large atomic object uses its failure order.
- An operation that acquires no longer hides its own race with the initialization of its object.
- Losing or rolling back etcd's data could lose finished runs, or leave runs that could be neither cancelled nor deleted.
- A storage majority that had not caught up could seal a run as complete without an acknowledged bug.
- A damaged local store and a killed local server are reported at once, with the remedy.
- A cluster file with one address twice is refused. Deadlines of up to 36500d are accepted, as the message says.
- With glibc 2.38 and later, races through `sscanf`, `strtol`, `strlcpy` and their relatives were missed. With 2.37
  and later, `flockfile` gave a false deadlock.
- GCC's merged loads of adjacent members gave false races.
- CPU clocks no longer advance in a sleep.
- Long work with one enabled thread is no longer a hang: it has 16 times `max_steps`.
- A loop of fences or clock readings without a visible operation is a hang, and no longer exhausts memory.

## Release 27a20d6

- From `-O1`, conditional loads and members that the source does not read gave false races.
- Races are found in `__builtin_strncpy`, `__builtin_mempcpy` and the fortified string functions, and under Clang
  in a read that an atomic operation separates from a write of the same variable.
- Under Clang, atomic minimum, maximum and floating-point addition are modelled instead of refused, and a weak
  compare-exchange also fails spuriously in a file of `-include` and on `_Atomic` types in C++.
- Operations on `std::mutex` had the location `gthr-default.h`, so different deadlocks were reported as one
  bug. They now have the caller's line, and so do `atoi` and refused calls.
- `realpath` and `std::filesystem::canonical` failed or returned the worker's path, and `getcwd` ignored `chdir`.
- `syslog`, `getcpu`, `getpriority` and the NUMA policy calls are no longer refused. `prctl` sets and gets the thread's name.
- A pause of more than 10 s of the server on one machine cancelled the run, with exit code 4.
- The systemd unit makes new keys readable for its user. `heddle dashboard` refuses a key of another algorithm than its certificate's.
- A command could crash at its exit while a connection to the cluster was being opened.
- A run survives up to 60 s in which all workers lack disk space or memory. It ended incomplete at once.
- Without a storage majority, a large submission took 20 s or more to be refused.
- `run`, `wait`, `status` and `report` failed while the bugs of a running run had over 64 MiB of output.
  `status` of a running run now has the first 4 MiB; `report` has all.
- A storage node missed damage in the first block of a table file, and then omitted chunks from its listings.
- A worker discarded its unacknowledged results if a storage node had another protocol version.
- Slots no longer idle for up to a second between two preemption counts.
- A coordinator that was cut off from etcd could omit an accepted run from `heddle list`, or report a sealed
  run as running. Without etcd, `list` now exits with 4, and `status` needs all coordinators.
- A delayed attempt of `cancel`, `resume` or `run` could undo a later `resume` or `delete`.
- `heddle status` could count fewer schedules than an earlier `report` or listing of the running run. It
  also no longer waits while a run is being sealed; listings of a stopping run now do.
- A restarted coordinator reads a long run several times as fast.
- The files of a submission that was never completed are deleted.
- A storage node rebuilds a store that it cannot read, and one of five catches up while a peer is down.
- A read waits milliseconds instead of 250 ms for a dead storage host.
- `heddle list` works beyond 64 MiB of runs.
- A bounded loop of more than 128 polls was taken for a spin, which hid the code after it.
- A thread that read the clock nine times in one step was made to yield, which hid schedules.
- Tests that format many floating-point numbers with streams, throw many exceptions, call `call_once` in a
  loop or refill large buffers ran no faster than under `replay`, or much slower.
- A timed wait always expired once another thread had slept or yielded twice, which hid its other result.
- A polling loop that called `rand` or read a stream was taken for a spin, which hid its later iterations.
- A false `hang` was reported if a spinning thread held a lock, or signalled a thread that waited later.
- Races are found with `munmap`, `fclose`, `setenv`, `calloc`, a `realloc` in place, the result of
  `localtime`, and the initialization of read-write locks, condition variables and keys.
- A second join of a thread, and destroying a condition variable that has a waiter, are a `crash`.
- A new thread inherits the signal mask.
- Atomics that overlap at different addresses synchronize. They gave false races.
- Races are found in the operands of `printf`, `scanf` and about 100 other functions of libc, in the
  out-of-line code of `std::string`, `map`, `list` and streams, on relaxed writes after a release fence,
  and between a stale access and the free of a reused block.
- Races are found in streaming, masked, gathering and scattering intrinsics, and under Clang in
  `long double`, odd-sized bit-fields, and vectors and by-value arguments above 16 bytes. Building Heddle
  needs `llvm-14-dev`, and Clang versions other than 14 are refused.
- Clang's `disable_sanitizer_instrumentation` no longer hides a function's atomic operations.
- An instruction that a worker's CPU lacks leaves the schedule unexplored. It was reported as a crash.
- A program with an `ifunc` resolver or `target_clones` crashed at start-up. The wrappers now drop
  `--coverage`, whose counters were refused.
- The wrappers recognize Clang under any name, and add no text when preprocessing C.
- A test could fill a worker's disk. Its files are now limited to `memory_limit_mib`, or half of the
  free space.
- Without root, a test that created a directory without read permission was `blocked`, and left it behind.
- `heddle estimate` measures core time with warm caches. It remains
  too high when costly work depends on the order of the threads.
- `heddle schedules --format json` is about four times faster.
- `heddle sample --seed 2` repeated all but one schedule of `--seed 1`. Seeds now give independent samples.
  An earlier run keeps its samples, and its report shows the seed that now selects them.
- `heddle cluster init` reissues the certificate of an etcd member whose address has changed.
- `heddle list` creates no data directory, and the dashboard lists workers that never connected.
- `heddle replay` shows both halves of a 16-byte atomic.
