# One package for many compilers

## Problem

The wrappers accepted GCC 12.2.0 and Clang 14 only, because a plugin loads only into the compiler build whose headers
it was compiled with. Debian 13 has neither compiler.

## Two designs

Without plugins, their work would have to be done on assembly or machine code. That design was not built. The table
follows from what each plugin function needs, and each row has a test program.

| Work of the plugins | On assembly | Verdict that is lost |
|---|---|---|
| Hooks in inline assembly | Possible, but `volatile` and the constraints are gone | A synchronizing load becomes a false race, or every copy becomes steps |
| Structures passed by value, built-in functions, vector intrinsics | These cannot be told from spills and checked accesses | Missed races, or every access is checked twice |
| Loads that the optimizer merged or hoisted | The source's condition is gone | False races |
| Clang's omitted read before a write | No trace of the decision remains | Missed races |
| Clang's weak compare-exchange on `_Atomic` types | It is a call of the strong one | Missed spurious failures |
| `fetch_max` and floating-point updates | A recognizable `lock cmpxchg` loop | None |
| The ends of scopes | No trace, and slots are shared | Every use after scope |

Six of seven rows lose verdicts, so the plugins stay.

| Delivery | Verdict |
|---|---|
| Ship a plugin per version | 15 major versions, and distributions patch and configure each differently. A mismatch is undefined behaviour in the compiler. |
| Build on first use | Chosen. It costs one development package, which the error message names. |

The cache key is the compiler's version line and the plugin's sources. The sources are compiled as one unit without
optimization, by the compiler itself. That took 4 to 5 CPU-seconds for GCC 11 and 16, and 12 for Clang 19.

## Merged member loads in GCC

Up to GCC 14 the front end folds `p->a == 1 && p->b == 2` into one load. The plugin used to narrow the check to the used
bytes, which cannot help when both members are used. Undoing the fold is impossible, since the order of the operands is lost.
The fold tests only the global `optimize`. Clearing that for the whole parse would leak into `#pragma GCC push_options`, so the
plugin clears it only inside function bodies. GCC 15 merges in the pass `ifcombine`, which the plugin turns off there.

## Libraries

- Exporting `strlcpy` from the runtime would make `configure` find it with a glibc that does not declare it. A header renames the calls instead.
- The host unwound with the program's unwinder. A libgcc for glibc 2.34 keeps a cache in its own data, which is guest memory, and
  libc++ brings another unwinder. The host now has a private copy.
- libc++ could be rebuilt with instrumentation, but its sources are not installed. Its stable ABI leaves few atomic operations out of line,
  found by listing the locked instructions of the library, so the runtime wraps those.
- A glibc above 2.43 is refused even if its layouts pass. The fault of 2.38 was a renamed function, which no layout check would see.

## What the first runs with GCC 16 found

The plugin compiled unchanged, which said little. Four verdicts differed, so a new major version is refused until it has run the tests.

| Cause | Effect | Change |
|---|---|---|
| `__builtin_memcmp(...) == 0` is expanded although `-fno-optimize-strlen` is set | A missed race | The plugin keeps the call |
| A callee's conditional load moves into its caller | A false race | `-fno-ipa-sra` |
| `atomic::wait` loads the value inside libstdc++.so | False races after a `latch` | The runtime replaces the four functions |
| A constant-initialized `barrier` reads its lazily allocated state with a relaxed load | A true race, in the library | Suppressed, and listed in the report |
