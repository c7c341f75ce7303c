# The arguments for exactness, case by case

[The manual](../docs/contributors/executors.md) gives the idea of each argument that a technique of the default executor changes no
record. This entry has the cases that each argument had to cover, and the thresholds, as of rules version 6.

## Cases of one binary

Programs with the same binaries share one image directory, which a worker keeps for 5 s after its last use, and its idle test processes, of which there are at most four per core.
A process serves one **session** after another, each with the arguments of one program. A replaying process forks for each schedule anyway,
and a memoizing one forks for each session. In such a reused process, and for a GoogleTest case, `auto` replays the first 24 schedules of a tree whose root has at most eight children, each once for all passes.
It forks them from a **checkpoint**: the root's process, stopped after the first thread creation, unless that holds a real descriptor or a shared mapping.
If the root has the fingerprint that it had at submission, that run counts as its second one. The example of a bug is still replayed from the start.

At submission, the cases of a binary with GoogleTest's own `main` share the registration of all cases. It runs once with a placeholder as the filter, up to a breakpoint at `UnitTest::Run`.
Each case is forked from there with its name over the placeholder. That run gives no record: a wrong fingerprint only makes the worker run the root twice, and a case that is skipped or does not start runs again with its real filter.

*Why it is exact.* Every process starts with placeholders for its arguments, and no code of the program has run when a session overwrites them.
Only programs with the same placeholders, environment, settings and inputs share a process.

## Large segments

A **region** is an aligned block of 64 pages. What a segment reads or writes in a region is an **image**,
unless it is only a few lines. Equal images are stored once and named by a 128-bit hash. A hit costs a few
table lookups per region, whatever the number of bytes, because of two rules.

**Writes are lazy.** Applying an image appends it to its region's log, and a rollback removes it. A page's
bytes are built only when running code, the scheduler or a comparison needs them. Single lines, such as
those of atomics and stacks, are written directly.

*Why it is exact.* Every read of a page first brings it up to date, and so does every direct write. Each
page therefore gets its writes in the order of the schedule.

A segment's first touch of a heap page loads all of it and of its shadow if the previous segment there used 16 lines or more. Those loads overlap, and change no byte or mark.

**Inputs match by their writers.** The bytes of an input image are compared the first time that it meets
a log. The pages that matched are remembered under three keys: the whole log, the images in it that
overlap the input, and the last such images if they cover the input.

*Why it is exact.* A line without a direct write has the snapshot's bytes, overwritten by the images in
the log. Each key determines those bytes under the input. A page on which the input has a directly
written line is always compared, and is never remembered.

## Divided segments

A final check that replays a whole journal is one segment, and most schedules change only the end of its input.
Such a segment is cached in **parts**. It becomes divisible after 65,536 accesses without a call of the allocator, or after 262,144 in all.
A part then ends after about 262,144 accesses (four times as many if it stores many searches), or at the first call of the allocator after such a computation, so
that the next computation is divided at the same points. The first allocation after 256 frees ends one too. A part takes about 1.7 times as long per access, since it
prepares and records its pages again. So a position in the code gets a trial after 2 to 16 misses, the sooner the longer they are, and keeps its parts while their hits repay that.

*Why it is exact.* A part ends before an access callback, by code that saves the registers in guest memory and makes
a request, so it is an ordinary memoized segment. By the ABI, no x87 or wide vector register is live at that call.
The scheduler joins the parts' results, and hashes the union of their accesses to tell a scan from a waiting loop.
Two results would depend on the division: whether a freed block is new, and whether a write to a freed block counts.
Both executors define these without the marks once a segment is divisible.

| No part ends | Because |
|---|---|
| At a callback that the runtime calls | The hook of inline assembly keeps x87, MMX and AVX-512 registers live. |
| After x87 arithmetic | A request clears the x87 pointers and moves the exception flags to MXCSR, which the program can read. |
| While granules are watched | Native code lists the watched accesses, and cannot stop there. |

Each part starts with the whole budget of accesses, and the parts of an infinite loop are hits, which no watchdog sees.
So a divided segment needs a replay if it hangs, or reaches `max_step_accesses` or 2³² accesses.

## Predicted schedules

Most schedules only reorder independent steps of an earlier one. For those, the scheduler runs on stored answers,
and neither guest memory nor the race filter is used.

The scheduler makes **calls** to the machine: run a segment, read or write a word, hash or unwind a stack, check an
access. Each thread has a 128-bit hash of its calls so far, with their arguments, their answers and the thread's
vector clock. An executed schedule stores each answer under that hash, and ends with a **witness**:

- the final hashes of all threads;
- the order of its steps, with a reference to the bytes that each has touched;
- the writes of its segments to the words that decide whether an operation blocks.

A witness matches if the hashes are equal and the new order swaps no two steps that **conflict**: that touch a common byte,
with at least one write. Only the swapped steps are compared. An evicted segment leaves the addresses of its lines, and its images count as whole pages.

A new schedule is first predicted. If an answer is missing, or no witness matches at the end, it is executed.
The scheduler, the happens-before relation, the checks of stack lifetimes and the race reporter run in both cases.

*Why it is exact.*

1. With equal hashes, each thread makes the same calls with the same clocks as in the schedule of the witness.
   Every two conflicting calls are in the same order as there. By induction over the calls,
   each reads the same bytes, and so the real machine would give the stored answers. A change of a page's protection
   counts as a write to the page. A schedule with a fault or a hung step gets no witness.
2. The schedule of the witness had no suspect outside the watched granules. So happens-before orders all conflicting
   accesses to any other granule, allocations and frees included, and the new schedule has them in the same order
   with the same clocks. Happens-before does not decide two checks. Ends of frames and accesses to another thread's
   stack therefore count as conflicts in step 1. An access after a relaxed store that follows a release fence depends on
   which store a load has read, so the hash includes the number of stores that a stale read or delayed store passes.
3. Whether a waiting thread is enabled is read at different points in equivalent schedules. These **probes** are
   answered from a copy of the few words concerned, to which the prediction applies all writes in its own order. The
   witness confirms the set of words and the segments' writes to them. The latter can differ under one hash,
   if the first segment with that hash was evicted before the second one ran.

The argument requires that the scheduler learns nothing of the guest except through calls. A predicted segment lists
only its accesses to other threads' stacks, so any other function of its accesses must use `evaluate_query`.

Recording slows an executed schedule. A program runs without it while few of its schedules repeat the segments of an earlier one. So does
a program whose predictions have not repaid it, apart from trials that take 2% of its time.

## Tapes

A schedule that is not equivalent to a known one still repeats long runs of an earlier one. On such a run the scheduler takes each step on stored answers, and guest
memory is not used.

A **tape** lists the scheduler's calls to the machine since the snapshot. Its **mutations** are the segments and the writes of
operations. Its **observations** are reads of words, checks for freed bytes, and queries, such as the hash or the trace of a
stack, with the bytes that they depend on. Recent tapes stay in a ring buffer, with an index by the threads' last segments.

After a hit, the machine looks for a tape with the same segment, its **reference**, and compares the two up to there. The
mutations outside a common subsequence give the **differences**: the bytes that may have other values, and those that may be
freed only in the current schedule. While the next mutation is that of the reference:

- a segment applies if its key matches and its inputs among the differences do;
- its writes, allocations and frees are deferred, and are dropped if the schedule ends before anything needs them;
- an observation is answered from the reference, unless it depends on a difference.

Any other mutation applies the deferred writes, and the machine looks for a reference again. The cost of that search is limited to
a part of the possible gain, and it is repeated less often while it fails. A process whose executed schedules average fewer than 64 segments uses no tapes. A run of deferred mutations that recurs is applied as one **composite**, a list of images in which the
small writes are merged; the same holds for allocations and frees.

*Why it is exact.*

1. Memory and the freed bytes are functions of the sequence of mutations, since an entry always writes the same bytes. A byte that
   no mutation outside the common subsequence writes has the same last writer on both tapes, and so the same value.
   So has each byte of a page whose sequences of writers have the same 128-bit hash on both tapes.
2. A byte leaves the differences only if it is shown to be equal: both sides write it by one mutation, it is compared with the
   reference's last write or with an input, or a range with it has the same 64-bit hash on both sides.
3. The reference's next segment applied at this position. Its inputs outside the differences are therefore in memory, and the others
   are compared. No deferred write covers a difference, so that comparison reads current bytes. The same holds for observations.
4. A tape is kept only if all its accesses to freed bytes were watched. The same access to a byte outside the differences
   therefore needs no check. Protections, freed blocks of whole pages and races do not use the tape. A segment is compared with the
   protections only if it touches a region in which some schedule has protected a page.
5. A composite is named by a 128-bit hash of its mutations, and gives each byte the value of its last writer among them.

The argument requires that the scheduler changes guest memory only through `Machine`, and that each query names all the bytes that it reads.

## Fused steps

A bounded spin or a stress loop has thousands of steps that differ only in a counter. The machine runs such iterations
as one memoized segment, and performs their atomic operations itself.

A loop qualifies if an iteration has at most eight atomic operations, each followed by one short segment without a service, an
allocation or a watched access. It may write only where no store history is kept: from `max_switch_step` on, in the last
unfinished thread, or under sequential consistency.

1. Two iterations of single steps give the **plan**: each step's site, object and effect, and its accesses if no operation changes its object.
2. The machine runs the iterations that follow the plan, up to a count that is in the key. If one does not, it undoes them and stops an iteration earlier.
3. The scheduler takes each **fused** step, but applies only the rules for choices, polls and time slices.
4. One more iteration of single steps must follow the plan. It **confirms** the fused ones.

If it does not, or if a rule needs the stack at a fused step, the schedule runs again with another count, and finally without fusion.

*Why it is exact.*

| State | Argument |
|---|---|
| Guest memory, fingerprint | The operations read and write memory with marks, as do the hashes and traces of the stack. So the segment is a function of its inputs. |
| Choices, polls, slices, step limits | The same code runs for each step, apart from polls that only raise counters, which are added at once. The choice is made again at the first step at which an input of its rules has changed, such as the end of a suspension of the starvation check. Any choice of another thread fails the confirmation. |
| Memory model | No other thread runs and no plain write changes an object, so after one iteration an operation acquires nothing new and offers no older store. It only raises times and step numbers, which are compared by order alone. The confirming iteration raises the same ones. |
| Races | The joint accesses get the time of the first step. Each release among the steps is repeated by the confirming iteration, and no thread can read an older one. So the same clocks order all of them. |
| Ends of frames | If another thread has accessed the stack, each fused step has the live frames of the plan. |
| Spins | The fused visits differ from each other and from the earlier ones, so none is a spin. A later arrival that may equal one of them fails the schedule. |

## Races among memoized segments

Each thread has a log of its access sets, with their hashes. The sets that do not happen before a new access are the ends of the
other threads' logs. Consecutive accesses of a thread with one vector clock are checked as a **batch**, and a passed check is
remembered by the hashes of the batch and of those unordered sets. For a new pair of hashes, the filter looks up the results for each other thread, and for aligned blocks of its log.
Among the rest, it compares the sets that have a conflict on some page: with each set of the batch, or first with the batch's **union**, which has the conflicting bytes for each kind of access.
If that gets costly, it builds the union of the unordered sets, or adds the logs to the histories per page that `replay` uses.
An acquire that would raise only the thread's own time leaves its clock as it is, since no check reads that time.

*Why it is exact.* Whether sets overlap does not depend on the schedule; only the clocks do, and they are read each time.
The unordered sets change only with the thread or its clock, and a union only selects the pairs that are compared.
A check that passes only because the thread has read a relaxed store after a release fence is not remembered. Freed bytes
are a function of a region's sequence of allocations and frees, so that check is remembered by the hash of the sequence.

## Watched granules

When the filter suspects some 16-byte granules, they are watched from then on.
A segment that touches one runs once more as native code, which lists its accesses to them with their
stacks. The list is cached, and goes to the reporter whenever the segment is applied.

*Why it is exact.* The findings on a granule depend only on the accesses to it, and the filter misses no
granule with a finding. Native and translated code make the same accesses. A list is used only while the
return addresses and frame pointers of its outer frames are in memory.

## Heap addresses

| Block | Where it comes from | Where it goes when it is freed |
|---|---|---|
| Allocated at a bulk site | The lowest free slot of the thread's pool | That pool if its own thread frees it, or else a list |
| Freed in the segment that allocated it | The thread's list, or else its pool | Where it came from; that segment gets it back last in, first out |
| Any other | The same | The list of the freeing thread |

A thread has one **pool** and one **list** per size class. A pool is an array of slots at a fixed address, with a bitmap. Its state is
the set of used slots, so a container gets the same addresses whatever was allocated and freed before, and in whichever order.
A list is last in, first out, which exposes ABA bugs. A **bulk site** is a caller of `malloc`, at one depth of the stack, that has allocated
more than 16 blocks in one segment. After frees of other sites' shared blocks, or 1 to 16 of any, it gets the last one back, like any other site. Otherwise it takes from the list only when its pool, of 8 MiB, is full. That bounds the memory of threads that free each other's containers.

Under a reuse deviation, the block that the allocation would have got is set aside, and is freed in place of the donor's.
So only the segments that touch the donated block are new.

The allocator keeps no exact sums and reads only half of a free block's descriptor, since each byte that it reads is an input.
The headers of blocks of 4 KiB or more are in a table of their pool, so a free writes to none of their pages, and does not load them.
Such blocks start at a page, so that the content of a page does not depend on a neighbor.

*Why it is exact.* The allocator is guest code, and the same in both executors. It learns from the host only whether a block is new, which new block
was freed last, and whether a site is a bulk site. These follow from the running segment's own calls, and none holds once that segment is
divisible. A thread reuses only blocks that it has freed itself, so each free happens before the next allocation of its block.

## Dead registers

A callee-saved register that the next instructions overwrite on every path, before any of them reads it, is set to 0 before the segment is looked up or run.
At the end of a part, so is any other general register.

*Why it is exact.* No instruction sees the value, and a `push`, a return and a request count as reads. The unwinder may read a frame pointer
at a fault or a watched access, so a register that points into the stack keeps its value.

## Reductions

A **reduction loop** is one basic block that writes no memory, and whose addresses and trip count are linear in the registers at its entry.
Checksums, hashes and sums are such loops. They are often computed twice for the same bytes, in different segments and in different inlined copies.

When translated code enters such a loop, the host marks the bytes that all iterations but the last will read, and charges their accesses.
For each chunk of 65,536 iterations it looks up the **accumulators**, the registers that carry data from one iteration to the next. The key has:

- a hash of the data flow that computes them, in which no register has a name;
- their initial values, the values of the other registers that reach them, and the iteration count;
- a 128-bit hash of each 4,096 bytes that are read, without their address. An interned page has its hash already, unless the segment has written it.

On a miss, a copy of the loop without callbacks and marks runs. The last iteration then runs as translated code.

*Why it is exact.* The block has only integer instructions without hidden inputs, so the key determines the accumulators. Each other register
that it changes either advances by a constant, or is overwritten before it is read, as the flags are. So the last iteration starts with the right values,
and produces all others. The accesses of consecutive iterations leave no gap, so the marks of a range are those of the single accesses.

A single accumulator is **affine** if it passes only through additions, multiplications by loop invariants, and `xor` or `or` with values of at most k ≤ 8 bits, as in
sums, polynomial hashes and FNV. The key then has only its low k bits, so a chained hash of the same bytes runs at most 2ᵏ times, whatever came before.
A miss also computes three other start values, in copies of the dependent instructions with unused registers. Those run while the first one waits.

*Why it is exact.* Adding a multiple of 2ᵏ to the accumulator adds a multiple of 2ᵏ to each value that depends on it, and so commutes with the operations on the low bits.
Each iteration therefore multiplies that number by one factor, modulo 2³² or 2⁶⁴. Two runs of one iteration give the factor.

| The loop runs as translated code if | Because |
|---|---|
| An address depends on data, and its table is not constant memory | The marks are unknown. |
| A page of a range is not readable | The fault must occur in its iteration. |
| A range is below the stack pointer | Callbacks write there, and check for a use after return. |
| Its accesses exceed `max_step_accesses` | The hang must occur in its iteration. |
| It has fewer than 2,048 instructions left, or had in its last few runs | The call of the host costs more. |

## Known and grouped marks

`ValueTracker` gives each address as a symbol plus a constant. A mark is omitted if every path has set it on the same bytes. The accesses
of straight-line code with one symbol form a **group**, which is tested and marked at its first access.

*Why it is exact.* Within a segment, only helpers remove marks, and only checked ones; the planner forgets those at each helper.
What holds at a loop's header is checked against each back edge. The accesses of a group all run, so only their order matters, and only between
a write and a read that could be an input. Different symbols may be one address, so no such pair is reordered.

A callback that has never seen a stack needs no comparison with the stack pointer on the main path. It tests for `kOutsideStacks` instead,
which the marking code sets only outside the threads' areas; without that mark, it makes the comparison.

The end of a scope removes only checked marks. So a group that has seen a stack sets just those if its bytes have `kTouched`, and `kWritten` for a write: the code that set these has flagged the line and prepared the page.

A fault leaves marks of accesses that have not run. They can only add inputs, since a segment with a fault runs once more as native code. If
an address has no shadow, the group is skipped and the program's own access faults.

## Inline helpers

A fragment has the usual case of these helpers, and calls the helper in any other.

| Helper | Usual case |
|---|---|
| `memcmp` | 1 to 32 bytes on touched pages, not in the last 31 bytes of a page, and not below the stack pointer |
| The check of a container's node | A constant size of at most a line, in a heap |
| The start or end of a scope | A variable of up to 8 bytes, in a stack |
| The last freed temporary block | The segment has none of that size class |

*Why it is exact.* The code sets the helper's marks, charges its accesses and clears the same registers. It tests its conditions before it changes the budget
or an argument, so the helper can take over after a fault too. The budget must cover the charge, so only the helper ends a segment. For these operands both return the
difference of the first unequal bytes, where libc's `memcmp` defines only the sign.

## Strided loops

An access is **strided** if each iteration makes it, at a constant distance from the previous iteration's. The planner proves that by interpreting two
iterations from an unknown state. Strided accesses that leave no gap form a **stream**.

After 32 iterations with marks, a loop with streams calls the host, which touches the streams' next pages and allows as many iterations as
fit into them. The loop then runs without the streams' marks. When it ends, by any exit, the host marks each stream as one range, and then the
accesses of the last, partial iteration.

*Why it is exact.* The ranges are the bytes that were accessed, so only `kInput`, which depends on the order, needs an argument.

- Read streams are marked before write streams, so those hide no input. A read stream that follows a write stream of the same stride has no input from the
  latter's first byte on.
- The loop's other writes set their marks at once. So the host notes which bytes were untouched when a read stream reached their page, and makes those inputs.
- Other overlaps make a written byte an input needlessly, which can cost a hit but changes no result.

The host allows no iteration that could access a returned frame, or exceed the budget.

## Search loops

A **search loop** has only integer instructions, writes no memory and has no induction variable, like a walk down a tree or along a hash chain.
Its **keys** are the registers that are live at its entry and that it uses. A table maps them to the registers that are live after the loop, the
callback's return address, and the number of accesses. A miss runs a copy of the loop that probes each access. A loop with few hits bypasses the table.

A result holds for one **epoch**, which ends with the segment or part, and with any of these outside the stacks:

- a write by translated code to a byte whose shadow has `kTouched` but not `kWritten`;
- a write by a helper or a stream, an allocation, or a free.

*Why it is exact.* A result is stored only if the loop accessed no stack, and no byte whose shadow had `kWritten`. A later write to one of its bytes
therefore misses its mark, and the marking code ends the epoch. So within the epoch the loop would read the same values, and set only marks that are set already.
A hit needs an access budget that covers the loop; otherwise the loop runs.

## Processes: Memory

A `fork` lists the child's **inherited ranges**: the used parts of the parent's thread slots, the variables of the loaded objects,
the loader's memory, private mappings, and the runtime's variables that have `HEDDLE_PROCESS_VARIABLE`. All other memory is common to the processes.
That covers the kernel model and shared mappings, and also what a thread allocates later, since no other process knows those addresses.

`ProcessMemory` keeps a version per process of each inherited page that has been written since. At a step of another process, it exchanges the written lines.
It stops once only the first process is left. The executors supply the writes:

| Executor | Finds a write by | Switches by |
|---|---|---|
| `replay` | A fault on the read-only page | Copying |
| `auto` | The outputs of each segment | Direct writes of `VersionedMemory` |

*Why it is exact.* A segment runs in one process, and is compared with the memory that this process sees. So the cache needs no notion of a process,
and a rollback undoes a switch like any other write. Tapes and predictions take an address for one byte, so a program that has forked uses neither.

The real mappings of inherited memory never change while two processes run. `munmap` only marks the pages as freed in that process, and `mremap` is refused.
As after any `mprotect`, a schedule that protects them is replayed; `NativeProcessPages` then switches the protections too.
A process that maps the same pages of a file as another one, shared and writable, gets the same address, so they are no aliases.

## Processes: Addresses in the host

| User | Sees an inherited address of a child as |
|---|---|
| Synchronization objects, the race reporter | `ProcessTable::get_key`: the address with the fork's serial number in its high bits |
| The race filter, whose tables are indexed by page | A spare address from `CanonicalPages` |
| Requests, traces, watched granules, the machine | The real address |

So a program of one process has the same addresses as without this layer. A `fork` copies the freed bytes and red zones to the child, and none of the accesses.
An anonymous mapping after the first `fork` is a **claim** in `ProcessTable`, so the detector reports an access by another process.
The host reads another process's memory within a `ProcessMemory::Scope`.

## Processes: The first thread of a child

It has a new number, and so its own `GuestThread`, `KernelThread` and heap. It runs on the stack and TLS of the thread that has forked, which `Context::inherited_area` names.
glibc's own `fork` runs, and the model answers its `clone`.

Once all 255 numbers are taken, a child may get those of a reaped process. While enough are free, those of the last 32 children are exempt, since a program may still probe their IDs. It continues their heaps, so an ending process gives the last version of its own pages to all that have not inherited them.

## Processes: Exec

If the program imports a function of the `exec` family, the host saves the **start image** before the first constructor: the variables of the loaded objects and the loader's memory.
`execve` writes it back in guest code, builds a new initial stack, and jumps to the loader's code that runs the constructors. So the executors see only ordinary writes.
The thread keeps its number, stack and heap.

Another executable is preloaded as a library without effects (`src/runtime_api/child_executables.h`), so it shares the runtime and libc, and its code has an address of its own.
The host lists the words that would differ if it were the main one: relocations, and the loader's entries for constructors. Their pages become variables of each process, and its `exec` writes them.

## Processes: The kernel model

`KernelProcess`, the descriptor tables and the signal state are common memory. A fatal signal from another process ends the victim's threads, apart from the lowest.
The host replaces that one's request by an exit, and resumes it at `heddle_failure_entry`. There a deviation may write the first page of each thread's pending file write. Then it closes the descriptors, drops the references of the blocked calls, and notifies the parent, as after an expected death.
The timer thread and the threads of commands belong to the first process, and serve all of them.
