# Equal addresses on every worker

## Problem

A fingerprint hashes addresses and values, and values are often pointers. Two workers that place a
library differently store conflicting records for one prefix, and the run cannot complete.

## What was not enough

The first plan was to disable randomization, ship all libraries, and give the process constant paths
through `/proc/self/fd`. One program on one kernel (6.18), with randomization off:

| `libstdc++.so.6` is on | `std::terminate` | `stdout` |
|---|---|---|
| ext4 | `0x7ffff7ca8e70` | `0x7ffff7bf2760` |
| tmpfs | `0x7ffff7ddde70` | `0x7ffff7c47760` |
| either, with the layout pinned | `0x7fff0011be70` | `0x7fff00541760` |

ext4 aligns a file mapping of 2 MiB or more for huge pages, and libstdc++ is just over that size. So a
worker's data directory changed the results. The size of the vDSO and the length of the auxiliary vector
also vary between kernel versions; no second kernel was available to measure those.

## Options

| Option | Verdict |
|---|---|
| Hash module-relative addresses | A pointer cannot be told from an integer, and pointer-keyed hash tables would still iterate differently. |
| Run `ld.so PROGRAM` | Moves the executable into the variable area too, and gdb takes the loader for the program. |
| A loader stub that maps `ld.so` itself | Fixes the stack and the vDSO, but must also trap the loader's `mmap` calls, with the mechanism that the runtime uses. |
| Trace the process while the loader runs | Chosen: about 100 lines, and nothing is added to the process. |

The worker rewrites the auxiliary vector at `execve`, supplies an address for each `mmap` of the loader,
and detaches at the first system call from other code. It happens once per process, not per schedule. A
whole `heddle replay` of a small C++ program (hashing 6 MB of libraries, scanning, the traced start, two
runs and symbolization) took 51 ms of CPU time, of which 26 ms is the start of `heddle` itself.

The worker's copy of the executable gets a new `PT_INTERP`. `DT_RPATH` becomes `DT_RUNPATH`, and a
`DT_NEEDED` path is advanced to its file name, since both would bypass `LD_LIBRARY_PATH`. All three
edits are in place, so no address changes.

gdb attaches to a process started this way instead of starting one, which keeps its addresses equal too.

## A wrong guess

Dropping capabilities looked harmless. For root, the next `execve` then counts as a privilege gain, and
the kernel silently clears `ADDR_NO_RANDOMIZE`. It showed as a hang: the tracer took all code above the
loader for the loader and never detached. `SECBIT_NOROOT` fixes it.

## CPUs

`GLIBC_TUNABLES` masks AVX-512, RTM, ERMS and FMA4 and fixes the cache sizes. On an EPYC with AVX-512,
`strcasecmp` resolves to `__strcasecmp_avx2`. Masking POPCNT is meant to keep Intel CPUs from adding the
`haswell` search directories, which would change the loader's allocations. Records from an Intel and an
AMD machine have not been compared.

## Without `personality`

Docker's default profile permits `personality` for five values, and `ADDR_NO_RANDOMIZE` is not one of them. It
permits `ptrace` of a child, which the worker used already.

| Option | Verdict |
|---|---|
| Ask users for another seccomp profile | Many cannot set one, in CI or in a managed cluster. |
| Link tests at a fixed address | Fixes the executable only, and the shadow memory does not cover low addresses. |
| A stub that maps the program and the loader | A second ELF loader, and gdb takes the stub for the program. |
| Move the mappings at the `execve` stop | Chosen. The tracer makes the process call `mremap`, and writes a new stack. |

There is one path, so a container and a bare host cannot differ. The targets lie below the lowest address that the
kernel gives an executable, so no collision needs a retry. Three things were easy to overlook:

- `brk` and gdb use the kernel's own record of the layout. `PR_SET_MM_MAP` replaces it, without privilege.
- A program's own `mmap` of a file or of `PROT_NONE` memory got the kernel's address. The runtime now chooses it.
- The tracer detached at the runtime's first `mmap`, while the loader was still relocating and could allocate.

The kernel permits one seccomp listener per process, and WSL2 has one. The sandbox used its own to permit signals
within the process group and to check `fallocate`. The runtime emulates every signal that a test sends, so the
listener was deleted instead of being made optional.
