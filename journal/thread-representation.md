# Thread representation

**Problem.** Unmodified programs need real TLS, `errno` and `thread_local` destructors, and a snapshot
must restore threads that are created in one schedule and not in another.

**Options.**

| Design | Result |
|---|---|
| Kernel threads with a handoff | Not built. `fork` does not copy them, and their state is partly the kernel's. |
| Fibers that borrow the TLS of parked pthreads | Not built. Creating a pthread changes libc and kernel state that a rollback cannot undo, so all 254 would have to exist in advance. |
| Fibers with a descriptor from `_dl_allocate_tls` | Chosen. Creation is plain memory writes, so it is memoized like any other code. |

The price is four `GLIBC_PRIVATE` symbols. A run stores its own libc, so a worker's version does not matter.

**What went wrong.**

- The native access callbacks first reached the shadow through a negative `%gs` base. ptrace rejects
  such a base, so gdb failed with "Couldn't write registers". Only translated code uses `%gs` now.
- gdb cannot list fibers. The debug mode gives each one a kernel thread that waits below an artificial
  signal frame, whose unwind information points at the fiber's saved registers.
- The parent writes the child's TLS after the creation step has published its clock. That is no race of
  the program, but it made every trace uncertifiable until the child's start acquired those writes.
