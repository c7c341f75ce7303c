# The thresholds and corner cases of rules version 6

The manual gives each rule and its purpose. This entry records the exact thresholds and corner cases that version 6 chose, so that
a later version can be compared with them. The entries on [spin loops](spin-loops.md), [control schedules](control-schedules.md),
[slow time](slow-time.md), [reuse](reuse-bounds.md) and [the kernel model](kernel-model.md) have the options that lost.

## The rules for loops

### Spin loops

A thread **spins** if it returns to an operation with the same registers and stack, has written no
other memory, and finds the objects that it used as they were. It is disabled until another thread
changes one of them, by a system call too, or waits where it signals. A random number or a read of a stream counts as a write.
A loop that sleeps is disabled at its sleep, and sees a change when the current sleep ends.

A disabled loop that stores to an object or changes it gets one more iteration whenever a thread that does not spin arrives at a load, exchange,
compare-exchange or try-lock of that object. So does a loop with several accesses when such a thread arrives at an operation that would change one of
its objects, or at a signal or cancellation for a condition waiter that will lock one, and when such a waiter reaches its deadline.
If time has passed since the loop was disabled, and a preemption or stall starts that iteration, a switch away from it is free.

If a spinning thread has been enabled 32 times in a row, or `max_loop_iterations` times if that is more,
and never ran in time to leave its loop, the next thread that enables it yields to all others.

A loop that changes an object and restores it, such as a lock, may be disabled while another thread has
read that object or is blocked on it. It then gets one step whenever a running thread yields, and up to four
iterations if no thread is enabled. If still only spinning and blocked threads remain, each spinning thread
runs alone for 1,024 more steps; if none leaves its loop, the schedule is a `hang`.

Loops that raise a counter and restore it, such as readers that back off from a lock, keep enabling each other. Once another thread has enabled such a loop,
it is disabled with the counter restored. After every two such rounds per unfinished thread, that point alternates with the one at which the counter is raised.

Other waiting loops follow fair scheduling (Musuvathi and Qadeer, PLDI 2008). A thread that loses
priority to others is not enabled until each of them has run or is disabled, so the switch is free.

| Event | The thread loses priority to |
|---|---|
| Yield, sleep, timeout, or a spin that locks and unlocks | The threads that it starved since its last yield. |
| A waiting loop (below) | All enabled threads. |
| More than 8 steps that read the clock, with no change in between | All enabled threads. |
| A clock reading of more than 1 µs after 7 polls of one object | All enabled threads. |

Every 8,191 steps, or `max_loop_iterations` if that is more, threads that were enabled at the previous check and have not run since get the next
step. The check waits for the end of a long loop, and until the running thread blocks, yields or has run that
many steps in a row; one deviation postpones this starvation check. The report names the source line of each loop at which
one of these rules removed a choice.

### Backoff loops

```c
for (;; usleep(10)) for (int count = 0; count < 300; ++count) if (is_ready) return;
```

A spin has fewer than 256 steps per iteration. A longer loop that sleeps is never disabled, but its repeated iterations may be skipped.
An iteration, from one sleep to the next, is **idle** if all of these hold:

- It ends with the registers and the stack with which it began, and does nothing that a spin cannot do.
- It restores each object that it changes, with at most 64 changes, and no other thread has used such an object since its previous change.
- Since it began, all other threads have been blocked or in idle iterations.

When no thread is enabled, a thread that has had `max_loop_iterations` iterations, the last one idle, goes on to its last iteration before the next deadline of another thread.
That iteration runs, so a short stall still reaches it. Without such a deadline nothing is skipped. The verdict names `max_loop_iterations`, and the report the loop.

*Why the rest of the schedule is the same.* A skipped iteration would start with the same registers, stack and memory as the idle one, and would read no clock. So it would do the same, and leave that state.
Its only effect is the time of its sleep, which passes. The rule removes the switch points and deviations of those iterations, and they count toward no limit on steps or polls.

### Ineffective yields

```c
for (int attempt = 0; attempt < 10 && !has_work; ++attempt) sched_yield();
park();
```

Fair scheduling alone would never reach `park()` while the producer can run. So at a step after which a
thread would lose priority through its own yields, the deviation `STEP:yields0` makes them ineffective
until another thread runs. The whole loop then costs one preemption. This is how the futex path of
`std::atomic::wait` is reached.

While another thread is enabled, the deviation is also offered at a sleep that follows a poll, and at a timed
wait of at most 1 s. The thread's sleeps and such waits then end at once too. They count as
stalls toward `max_stall`, as does the time of its clock readings.

The deviation ends after `max_steps` / 60 yields (16,666) or a sixteenth as many sleeps, but not before `max_loop_iterations` of either.
It is offered only in the first quarter of `max_steps`. In a loop of more
than 128 steps, only the first `max_loop_iterations` iterations and the last 8 steps are switch points.

### Bounded loops and waiting loops

A **poll** is a lock operation, or an atomic operation that changes nothing. A loop of polls whose state
changes, such as one with a counter, may be bounded or not. Heddle runs it to find out.

A loop is **long** after 128 polls in a row with 16 of them on one object, or after 2,048 and 256 if it
also changes an atomic or writes under a lock. Its thread keeps running, and one of these applies:

| The loop | Result |
|---|---|
| Ends by itself | It is bounded, and the code after it is explored. |
| Reaches `max_steps` / 60 polls of one object (16,666), or `max_steps` / 16 steps | It is a **waiting loop**, and its thread yields. |

An iteration that accesses other memory than the earlier ones, as in a scan, does not count toward those polls.
A long loop is a waiting loop at once if the same thread's loop on the same object was one earlier in
the schedule, or after the first quarter of `max_steps`. Raise `max_steps` to exhaust longer retry loops.

### The loop limit

Some loops keep more iterations than a low `max_loop_iterations` asks for:

| Loop | Switch points that always remain |
|---|---|
| A **bounded spin**: over 128 polls of unchanged objects. It may write only if a yield, sleep or spin follows | The first 7 iterations, and the last `max_loop_iterations` |
| Waiting | The first 7 iterations, or 257 if it changes data |
| Waiting, with a new instruction or object | All up to that operation; for 64 objects at most once the loop is long |
| Ended by a time slice, with changing objects | 32 per instruction |

### Limits of a schedule

For a loop without visible operations, the proof of a hang is tried from 32 ms of CPU time on, and in the root also at
`max_step_accesses`, for periods of up to 16,384 instructions. Other schedules that do not end are cut at these limits:

| Limit | Counts |
|---|---|
| `max_steps` | Steps with several enabled threads, or with a pending or just expired deadline |
| `max_steps` | Outside the root, the steps of one waiting loop, if its thread has yielded or another is unfinished |
| 16 times `max_steps` | Steps with one enabled thread and no such deadline, and those after an endless loop's long extension |
| 64 times `max_steps` | All steps of a long test; 32 operations of a batch count as one |
| `max_step_accesses` | Memory accesses of one step; a fence or clock reading counts 2,048 times |
| 10 times `step_cpu_limit_ms` | CPU time without an instrumented access |

A test is **long** if its root uses a quarter of the first or the third limit. Its schedules then go on past both, unless they only spin or poll there.

#### Batches

A schedule of a long test runs the rest in **batches** once it has passed one of those two limits, `max_switch_step`, and 8 times `max_steps` since the first thread creation.
A batch is one step of up to 4,096 atomic operations, or 16 while a deadline is pending, and its thread yields after 8 that change nothing.

## The rules of virtual time

### Control schedules

If a check fails after a stall above `max_stall`, Heddle runs **control schedules**:

| What passed `max_stall` | Control schedule | A `timing_assumption` if it |
|---|---|---|
| A stall | The same entries before that wait, then the stall at its first possible step | Fails a check too |
| A stall or a delay | The same entries, but only the woken thread sees that time | Passes |
| Time at no cost, while threads worked | The same entries, but the threads work on | Ends and passes |

The first row accepts a watchdog. The second accepts a lease that expires only because an unrelated
timer has fired. The third accepts work that takes longer in virtual time than on a real machine;
if that happens in the root, the root is `blocked`, and a higher `max_steps` or `max_loop_iterations` helps.

A late reading can take all of `max_stall`, so that any later stall or delay passes it. Heddle first repeats such a schedule with equal, shorter delays
that keep it within `max_stall`. If the same check fails, that is a bug.

#### Faithful controls

A control of the second or third row passes only if it takes every entry before the failed check, repeats the failing thread's
last atomic read or lock of a shared object, and passes that check. It finds a step by its thread, its call stack and the number of
earlier such steps. The first row does not apply to stalls before the first long one, or to a step that polls the clock.

| The control | Verdict |
|---|---|
| Misses an entry, and the schedule without the entries from there on passes after more than `max_stall` | A bug |
| Misses an entry, and that schedule fails a check too | That schedule's verdict |
| Misses only entries from a timeout on that the hidden time had caused in another thread | As if it took them |
| Crashes or deadlocks before the check | A bug |
| Shows nothing for another reason | `blocked`; the cause names the failed check |

Where threads see different times, one may skip the check, or find that time runs backwards. So the second row has up to four runs:

| Run | Who sees the time of a stall | Verdict |
|---|---|---|
| 1 | The woken thread, and those that it creates or wakes other than by unlocking | A timing assumption if it passes |
| 2, if the check failed in run 1 | The woken thread, and those that it creates | A bug if the check fails again |
| 3 | All threads, from the start of that wait; no other wait ends by it | A timing assumption if the test passes. A bug if the check fails, unless run 4 passes. |
| 4, if the check failed in runs 1 and 3 | As in run 3, but the stalled threads see the time of all long stalls, less `max_stall`, from the creation of the first woken thread on | A timing assumption if it passes |

Run 2 makes a failure a bug if the timer thread itself expires an entry, however long the stall. A `timing:` suppression accepts a test that relies on that entry's lifetime.

Run 4 accepts a lease that a stalled thread takes while a periodic timer exists, and that a third thread expires. It is omitted if the failing thread was not stalled
and has read the clock since the stall, because that thread might skip its check.

If the check fails in run 1 and passes in run 3 or 4, a lease has expired. Heddle then moves the last long stall back by up to 64 steps of the stalled thread, toward the
reading that began the lease. If the other threads act on that earlier expiry and the check still passes, the schedule is `blocked`: the test either races with the expiry or relies on the lease.

```c
renew_lease(); assert(is_held);                  // A timing assumption: each expiry clears is_held.
renew_lease(); ++count; assert(++count == 2);    // Blocked, if an expiry resets count.
```

After a step that polls the clock for more than `max_stall`, run 3 must repeat the failing thread's read too. To decide a blocked schedule, set
`max_stall = "unlimited"` or add a `timing:` suppression.

### Time slices

While a deadline is pending, each thread may run a number of steps that follows from the time until the
earliest deadline. A thread that has used this slice runs only if all enabled threads have. Each then
gets an eighth of its slice more, and the deadline ends. At these switches, choosing another of the threads that may run is a preemption.

| The thread | One step stands for |
|---|---|
| Rereads an unchanged atomic while another thread sleeps | 500 µs |
| Keeps locking while another thread sleeps, and the earliest wait is at most 1 s | 500 µs |
| Does anything else, or the earliest deadline is a timeout above 1 s | 4 µs |

A slice has at least 1,000 steps; that minimum halves after every 16 deadlines that end in this way. All
slices together have at most a quarter of the steps that remain. The numbers scale with `max_steps`.

If a loop only polls, or ends because a thread has woken, the loop limit
applies to it, anew for each of the first four deadlines.

#### Slow time

The rules above, and the growth of clock readings, take repeated polls, locks and readings for a loop that waits for a time. A server's finite reaction to an event has them too.
**Slow time** lasts from the first moment at which all threads are blocked until three quarters of `max_steps`. Every step then stands for 4 µs,
a slice ends no later deadline than the one for which it was sized, and only the readings that poll the clock grow.
It also ends after `max_steps` / 4 readings, which count as over a second of the time below.

The executor repeats the root under slow time if, after that moment, time has passed while threads worked. All schedules of the program then have slow time in these cases:

| The root | Under slow time |
|---|---|
| Has over a second of such time | It ends with less |
| Fails | It passes |

#### Long finite loops

A loop that a slice or the starvation check interrupts may be finite. So such a schedule has
the child `STEP:yieldsN` at its first switch point, in which thread N - 1 runs for up to `max_steps` / 16 more steps.
While no deadline is pending, a loop without polls runs until the schedule has used three quarters of `max_steps`.
That deviation counts as one preemption, and makes the thread's next preemption free.

| In that child, the loop | Result |
|---|---|
| Ends | Each iteration has its switch points, at the same bound as without slices. |
| Does not end | It counts as endless, and the child has no children. If a loop without polls has run for more than `max_steps` / 16, the later steps count toward the limit of 16 times `max_steps`. |

A loop that runs to its end without any preemption of its thread still costs one. A schedule above a quarter of `max_steps`
has no such child for other loops, and one above three quarters has none. The result therefore names `max_loop_iterations` whenever a slice or the starvation
check has removed a choice. Both wait for at least that many reads of the flag, lock operations or other steps, so a value above the loop's steps removes the limit.

#### Work that a timer cancels

A control schedule in which threads work on is cut at 16 times `max_steps`. If the root's is, that of every schedule that fails after such a loop
counts as cut. The loops may be endless, as in a stress test, or the check may need finite work that the timer has cancelled:

| After a control that is cut | Verdict |
|---|---|
| In the root, a thread wakes and fails a check before another thread runs | `blocked` |
| The same check also fails if the longest wait ends at its first possible step, or, while that fails another check, after 128, 256, 512 and more steps; or all of those fail another check | `blocked`, unless the root passes it both after more than `max_stall` of work and with that stall |
| Any other case | A bug |

### Clock readings

A reading advances the time by 1 µs. So that loops that wait for a time end, readings grow:

| After | A reading takes |
|---|---|
| 500,000 accesses since the previous reading of the same step | At least 1 ms, so that timed work takes some time |
| 1,000 readings of its thread, or `max_steps` / 1,000 if that is more | Up to 1 ms. Short iterations of the only thread count a 16th. |
| 8 steps of its thread that only poll the clock, or `max_loop_iterations` if that is more | Twice the last, up to 125 ms or a 32nd of the elapsed time |

A loop that does little but read the clock, within one step, may be a bounded one that measures the clock's overhead. So once it has
taken 128 ms, its next 62,500 readings take 1 µs each. A thread that outlasts them is waiting, and gets no more such readings.
They end after 25 if the loop has no counter: it writes only to its registers and stack, and each word there that changes follows the time.

## The rules for addresses

By default, a thread reuses the blocks that it has freed, last in first out, and the temporaries of earlier steps by lowest address. A call of `malloc` that has allocated more than 16 blocks
between two visible operations fills containers, and takes the lowest free block that its own thread has created, unless that thread has just freed temporaries, blocks of other calls, or at most 16 blocks of the size. Reuse exposes ABA bugs, but a
stale pointer to a reused block looks valid. These deviations explore the other possibilities:

| Prefix entry | Effect in step 7 |
|---|---|
| `7:reuse0` | The new thread gets the `pthread_t` and the thread-local storage of a thread that its creator has joined, or `mmap` returns the pages of the last `munmap` of its thread, or else of any thread. |
| `7:reuseN`, run by thread N - 1 | From then on, all threads get new blocks instead of those that they have freed. |
| `7:reuseN`, run by another thread | Allocations get the blocks that thread N - 1 has freed last. |

Only a block that was allocated before its thread's last visible operation counts as freed here.

The second form is offered at the first reuse before the first thread creation, and at the first after it.
It exposes every later use of such a block. A thread resumes reuse
when the additional blocks reach 1/16 of `memory_limit_mib`. The other forms are offered only where a stale value is plausible, since their
schedules are rarely memoized:

- The joined thread has called `pthread_self` or `std::this_thread::get_id`, or else the program defines a thread-local variable. As in glibc, the last such thread is offered first, and the one before it after that has been reused.
- The mapping has the size of the unmapped one, and the thread has had fewer than three such offers, counted separately for its own and for other threads' pages. Those schedules are replayed.
- The code between two visible operations allocates at most 16 blocks and frees at most 16 older ones.
- The thread has had fewer than 16 offers of another thread's block of that size class.
  If the donor allocated or freed more than 16 blocks at once, as in clearing a container, a separate limit of one offer applies.

`realloc` moves every block, so a pointer to the old one is stale. Once a thread has moved 4 MiB that could have stayed, it moves
each block only once per size class, until it creates a thread.

Of several threads that have freed a block of the size class, the last one is the donor. All that the donor has done
so far happens before the allocation of its block, so a race with it is found only in the schedules without the deviation. The step that creates
the first thread always gets new blocks.

## The rules for detectors

### Data races

Data races are found by the happens-before relation of
C++20, with the declared memory orders, fences and release sequences. A free is a write. Races and uses
after free attach to a schedule and do not end it, so the tree is the same with the checks off. A schedule
reports only the first use after free between two threads.

An operation that acquires is itself checked before the acquire, so it races with an unordered
initialization of its object.

Atomic operations of different sizes synchronize through the bytes that they share. A relaxed write
after a release fence is ordered before a thread that has acquired the fence only if the written value,
or a read-modify-write of it, was read before as well. So a reference count with fences may free its object.

An access to another thread's stack frame or thread-local storage must happen before the variable's scope
or that thread ends. Otherwise it is a use after return, with the outcome `use_after_free`.
For an atomic write, it is enough that the owner has read the object since, with any memory order.

Allocating or freeing a block, initializing or destroying a synchronization object, `fclose`, `realloc`, and unmapping or discarding
pages are writes.

### Buffer overflows

Each heap block has a red zone of 16 bytes before it and one after its last requested byte. The second has
at least 16 bytes, and at least 128 for a block of 448 bytes or more. An access to a red zone is a
`buffer_overflow`. An access that jumps over the red
zone is not detected. `malloc_usable_size` returns the requested size.

A global or local array, or a structure that ends with one, is followed by a red zone of 64 bytes. These variables have none:

- constants, thread-local variables and arrays of variable length;
- globals that the linker may replace or group: weak, inline and common ones, those in a named section, and those that `-fPIC` code exports;
- locals on a `ucontext` stack or a supplied thread stack, and those that Clang turns into one integer.

The compiler also checks each index of a global, local or member array, `std::array` included, where the element is accessed:

```c
struct Ring { int slots[8]; int count; };
int* end = &ring->slots[8];    // Valid: nothing is accessed.
ring->slots[ring->count] = 1;  // buffer_overflow: index 8 is outside an array of length 8
```

Passing or returning an element by reference counts as an access, except for `std::addressof`. An inline accessor that only returns the element
at its parameter is checked where its result is used, so `&ring[8]` is valid too. If it computes the index from its parameters, that is not checked.

In the function that takes an array's address, the check also covers pointer arithmetic, `memcpy`, `memmove`, `mempcpy`, `memcmp`, `memset`,
and the destination of `strcpy`, `stpcpy` and `strncpy`, unless offset and size are both constants. `memset` may clear several members. Clang omits these checks for the members of global variables.

Only the red zones apply to a pointer that has been stored in memory or passed to another function, and to the last member of a structure
behind a pointer, which may be longer than its type.

### Use after scope

| Access | After the end of the scope | After the function has returned |
|---|---|---|
| By another thread | Found; in a stack of 1,024 frames or more, only in the innermost 255 | Found, unless a later frame of the program covers the address |
| By the variable's thread | Found in the variable's first 1,024 bytes, up to 255 frames deep | Found, unless a later frame covers the address |

The red zones of local arrays have the same limits on depth. After an exception or a `longjmp`, a thread's own accesses are no longer checked
against the scopes that had ended and the arrays that existed before it. Variables on a `ucontext` stack or a supplied thread stack are not checked.
With GCC, a loop's variable may seem live after its scope if a local structure, or a pointer that an inlined function set, still has its address.
With Clang and C89, a compound literal lives until the function returns.

### Leaks

As in LeakSanitizer, any aligned word that points into a block keeps it reachable. The roots are the global variables and, for each thread that is still running, its stack,
registers, thread-local variables and keys. Memory from `mmap` is no root, nor are the bytes in a pipe or a socket.
Unlike in LeakSanitizer, a pointer that the kernel can still return is one: the data of a registered `epoll_event`, the value of a timer, and an io_uring or AIO request until the program has consumed its completion.
A pointer just past a block's end, or one with a tag in its high bits, does not point into the block.

Blocks that another leaked one leads to are not listed, apart from one block of a cycle.
`__lsan_is_turned_off` and `__lsan_do_leak_check` work too, and `__lsan_do_recoverable_leak_check` always returns 0.
A schedule with a leak scans the heap even if a rule suppresses it, which is slower.

### Uninitialized reads

`malloc` fills the first and the last 16 KiB of a new block with `0xbe`. A block that reuses a freed one keeps the old bytes, and the middle of a block above 32 KiB has zeros.

A speculative load is no bug: one after which the thread's next atomic operation or lock, apart from loads, is a compare-exchange that fails. `steal` of a Chase-Lev deque that has just grown does that.

### Stack sizes

The check runs when the thread ends or the process exits with status 0, and in each function that has a local array with a red zone.

### Functions of libc

The runtime has wrappers for the memory, string, number, time, formatting and I/O functions. Once a thread has been
created, it interprets any other function of libc that instrumented code calls, such as `regexec` or `inet_ntop`,
and checks each access to the program's memory. It does the same for the functions of libm that return a result through
a pointer, unless that points to the caller's stack.

These accesses of an interpreted function are not checked:

| Access | Reason |
|---|---|
| To libc's variables and to the blocks that it allocated | libc protects them by its own locks. |
| Reads by the string searches inside libc | They read past the end of the string. |

Unordered calls of `drand48`, `lrand48`, `mrand48` and `srand48` race. Those of `rand` and `random` do not, since libc locks their state.
Once a thread has been created, a thread's first such call after its own `srand` or `srandom` is a visible operation.

A call on a stream races with an unordered `fclose`, and an `_unlocked` call with any unordered call on its stream.
The first byte of a buffer from `setvbuf` stands for it, so only its end of lifetime is reliably checked. That of `stdout` or `stderr` is not checked.
Unordered calls of `readdir` on one `DIR` race.
One word stands for the buffer of `backtrace`, the registers of a `ucontext_t`, and the `error_code` of a `std::filesystem` call.
A free inside a system library, such as that of a `pmr` arena, races only with the program's writes.

### Suppressions

Rules see the innermost 256 frames of a stack.

A suppressed access that is no step can hide the other accesses to its bytes after 131,072 repetitions between two visible operations, or, if both use one instruction, after 1,024 findings in a schedule.
It also can after 256 call stacks on one word. After a million repetitions of all accesses, the first limit falls to 16.

Accesses between `__tsan_mutex_pre_lock` and `__tsan_mutex_post_lock`, and between those of unlock and signal, are no part of a race, except in a diverted region.

### Accepted races

A call of `memcpy`, `memmove` or `memset` for more than 8 bytes is two steps, one for each half, and any other call of these or of `memcmp` is one.
A structure assignment for which the compiler calls no function is one step for its source and one for its destination, and is never torn. The steps follow from the program and the rules, also without the race check.

These accesses are no steps: those before the first thread creation, those to the thread's own stack, those of other library functions
such as `free` or `strcpy`, and plain ones of inline assembly. Neither are those of a function that is called through a pointer before the matched code has made any access or direct call.

## The rules of the kernel model

### Steps and ordering

A call is one step. A call that blocks takes another step each time it resumes, and a write to a Unix stream socket
takes one for each packet of about 36 KB, so large writes of two threads interleave. Output on standard
output and standard error, and calls on system files and random devices, are not steps.

| This call | Happens after |
|---|---|
| A read of a pipe or socket | the writes whose bytes it returns, or the close that it reports |
| A read or `mmap` of a file | the last change of each byte in its range |
| An atomic load of a mapped word | the call that wrote it, as after a release store |
| A read of mapped bytes | the release stores that it returns |
| A read that reaches the end of a file | the changes of the size, too |
| `stat` | the calls that changed the size, the mode or the times |
| A path lookup or a listing | the changes of the entries that it finds or misses |
| `poll`, `select`, `epoll_wait` | the calls that caused the reported events |
| A call that returns a descriptor | the `close` that freed its number |
| The last `close` of a file | the closes of its duplicates |
| `accept` | the `connect` |
| A file lock | the earlier unlocks of that file |
| A signal handler or `sigwait` | the sending call |

### Linux AIO

As on Linux, `io_submit` itself executes a buffered read or write. A sync, or a request on a file with `O_DIRECT`, is one step of a thread of the kernel model.
Up to 32 such requests complete in any order, at any step, and later ones wait for one of those threads. A use of the buffer before the completion is a data race.

### io_uring

The model has the interface of Linux 6.1, with links, drains, overflow, and registered files, buffers and eventfds.

| Request | It completes |
|---|---|
| A sync, or a read or write of a regular file | in a thread of the kernel model, in any order, as for Linux AIO |
| One that must wait for a descriptor or a time | in one such thread per ring, or when `io_uring_enter` asks for completions |
| Any other | inside `io_uring_enter` |

A use of the buffer before the program has seen the completion is a data race. Other operations, multishot polls and provided buffers block the schedule,
and `IORING_REGISTER_PROBE` lists only the modelled operations. With `IORING_SETUP_SQPOLL`, the kernel's thread always needs a wakeup. `IORING_SETUP_DEFER_TASKRUN` defers nothing.

### Streams

| Stream | Switch points |
|---|---|
| Several threads use it in the schedule. | Before each call that locks it. Such a call happens after the earlier ones. |
| One thread uses it, but another may know it: another opened it, or its thread has since created a thread, changed an atomic, unlocked or posted. | Before the next `max_loop_iterations` + 1 calls |
| Any other, `stdout` and `stderr` | None |

Until a second thread uses a stream, only 32 times `max_loop_iterations` calls on it are steps. The verdict names `max_loop_iterations`
if further calls precede that thread's first, or if a prefix entry lets it use the stream after more calls than the table allows.

### Torn reads

After the page boundary, a torn read returns the former bytes, or ends where the file ended. The model keeps the former bytes of each thread's last
write, and of earlier ones up to 256 KiB in all.

### Socket buffers

Buffers have the default sizes of Linux, and `SO_SNDBUF` and `SO_RCVBUF` change them.

| Socket | Limit | By default |
|---|---|---|
| Unix | the send buffer; each write takes at least 768 bytes | 278 small writes |
| Unix datagram | also 11 datagrams, unless the receiver is connected to the sender | |
| TCP | the send buffer, less 832 bytes per packet, and half of the receive buffer | 2.7 MB |
| UDP | the receive buffer; further datagrams are lost | 256 small datagrams |

`poll` reports a Unix socket as writable when three quarters of its send buffer are free, and a TCP socket at one third.
A TCP packet holds a quarter of the receive buffer. Acknowledgements take no time, whereas Linux can refuse a write until one arrives.

### Files

A symbolic link among the input files stays
one if it is dangling or leads to an input by a relative path; any other is replaced by its target. The working directory is `/heddle`, or below it if inputs start
with `..`, and `/proc/self/fd/202` is a link to it. Input files are mapped
once, and a schedule copies only the 16 KiB blocks that it changes.

A listing shows the name of an undeclared file, and it can then be removed. Otherwise, calls that create the file without reading it, or remove it, behave as if it were absent, as does `lstat`
of a directory that no listing has shown. The standard input is empty. If that of `heddle run -- PROGRAM` is a pipe or a file with data,
`read`, `fstat`, `stat` of `/dev/stdin`, `lseek` and `FIONREAD` on it block the schedule.

User 1000 owns every file and has no privileges. File times follow the virtual clock in ticks of 4 ms,
and reading leaves the access time unchanged. `SEEK_HOLE` and `st_blocks` show holes of whole pages; under a writable shared mapping,
`st_blocks` omits at most 4 MiB of holes. `O_DIRECT` needs offsets, sizes and buffer addresses that are multiples of 512.

### Mappings

Once a thread has been created, `munmap` and `mprotect` of anonymous memory are visible operations too.
On the heap, only the bytes that `mprotect` names are checked, not the rest of the page.

If one process maps a page several times and one of those mappings is writable, the schedule is not memoized, and traces show the address of the oldest mapping.

On Linux, a page of a writable private mapping follows the file until its first write. If a call changes the file while such a page
has the file's bytes, a later access to the page blocks the schedule, as does `mprotect` or a moving `mremap` of the mapping.
Stores through a shared mapping do not reach it.

### Ports

Without `SO_REUSEADDR`, the port of a closed TCP listener stays in use while one of its
connections is open, and for 60 s after the server's side has ended one first. A client's port has no `TIME_WAIT`.

### Other calls

| Call | Result |
|---|---|
| `getrusage`, `times` | The user time is the virtual CPU time, and `ru_maxrss` is the heap's size plus 4 MiB. The other counters are 0. |
| `mallinfo`, `mallinfo2` | The bytes of all blocks, of those in use and of the free ones, by their size classes |
| `sigaltstack` | Handlers with `SA_ONSTACK` run on that stack. |
| `mlock`, `mbind`, `fadvise`, and `prctl` options that no test can observe | Succeed without effect |

libuv's probe for io_uring gives `ENOSYS`, so that it uses epoll.

## What the wrappers instrument

### Optimizations and warnings

Apart from the changes that users see, GCC omits its early jump threading in a function that has a loop and takes the address of a local variable.

| Compiler | Warnings that are off |
|---|---|
| GCC | Those of the optimizers, such as `-Warray-bounds`, `-Wuninitialized` and `-Wframe-larger-than` |
| GCC, for optimized C after the first `const` variable with a constant value | Those that depend on such values, such as `-Wsign-compare`, `-Wconversion` and `-Wreturn-type` |
| Clang | `-Wpass-failed`, `-Wframe-larger-than`, `-Wdisabled-macro-expansion` and `-Wc++98-compat` |

### Inline assembly

The wrappers instrument each instruction of an `asm` statement that accesses memory:

| Instruction | Model |
|---|---|
| `xchg`, or a `lock` prefix | one step: a sequentially consistent read-modify-write |
| `mov`, `cmp`, `test` or `bt` on an aligned word, in a `volatile` statement that has no other access or that has a locked instruction, a fence or `pause` | one step: an acquire load or a release store |
| A read-modify-write of an aligned word without `lock`, such as `inc`, in such a statement | two steps: that load and that store. It is a data race if it overwrites another thread's change between them. |
| Any other access, including `rep movs` and `rep stos` | a plain access, checked for data races |
| `mfence`, or a locked instruction on `(%rsp)` | a sequentially consistent fence |
| `lfence`, `sfence` | an acquire and release fence |
| No access: compiler barriers, `pause`, `cpuid`, prefetches, arithmetic on registers | none |

### Instrumented functions

A function counts as instrumented if it contains the wrappers' marker, whether or not it has a symbol. A stripped
binary is still monitored, since its start-up code cannot be told from other uninstrumented code.
