# Detecting synchronization that the runtime cannot see

## Problem

An atomic operation in inline assembly, or in an object built without the wrapper, is no switch point.
The run would end "complete" without the interleavings around it.

## Options

Trapping such instructions at run time would refuse only the programs that execute them, but needs the
same scan first, and gives its verdict hours into a run. A static scan answers at submission and names
the function. Instrumented code calls the runtime for every atomic operation, so any `lock` prefix or
memory `xchg` that remains is suspect. The price is refusing dead code, which the allow list covers.

## What the instruction scan got wrong

- Debian's `libgtest.a` has 25 functions with locked instructions and `libgmock.a` has 11, for the reference
  counts of matchers and expectations. They are exempt by namespace.
- GCC emits a fence as `lock or $0, (%rsp)`. It is recognized by its operands.
- Loads and release stores are plain moves on x86-64, so a single-producer ring needs no locked instruction.
  Three further sources of evidence cover most cases: Concurrency Kit's accessor names in `.debug_str`;
  GCC's recorded options, for a unit that uses atomics without `-fsanitize=thread`; and the missing sanitizer
  constructor among an object's local symbols. The last proves nothing about atomics, so it only adds a
  note to the report.

That left two silent cases: a hand-written `mov` in inline assembly, and an uninstrumented object or library
without locked instructions.

## Inline assembly

| Option | Assessment |
|---|---|
| Refuse each statement with a memory operand or clobber | Refuses compiler barriers and `DoNotOptimize`. |
| Check the operands by their C types | Wrong sizes: Concurrency Kit casts the operand of `movq` to `char`. Misses pointers in registers. |
| Interpret the template at compile time | Needs a table of mnemonics, and fails on loops and on pointers that the statement advances. |
| Rewrite the compiler's assembly output | Needs an assembler wrapper, and turns off Clang's integrated assembler. |
| Call the runtime before each instruction that may access memory | Chosen. Zydis decodes the assembled instruction, so address, size and kind are exact. |

Only the last was built. The plugins merely split the template into lines and guess. Both kinds of wrong
guess are safe: the runtime ignores a needless hook, and the scan refuses an access without one, between the
NOPs that mark the statement. NOPs need no relocations and survive stripping, unlike a table of addresses.

The runtime emulates no instruction. It performs the equivalent atomic step, writes the old value back, and
lets the instruction run within that step, which yields its registers and flags. The hook keeps the flags with
`lahf` at the call site, because the translator supports no `pushfq` and treats flags as dead at a call.

A hooked plain access costs about 26 ns (10 million `incq` in a program started directly, one run on 2 shared cores).

Making every `mov` a step would multiply the schedules of multi-precision arithmetic. Making none a step would
report Concurrency Kit's rings as races. The rule in `docs/users/programs.md` separates the two, and where it guesses
"plain" wrongly the result is a reported race, not a silent pass.

A wrong guess: GNU as attaches `.loc` to the next instruction and not to `.byte`, so a hook had the previous
source line. Each statement now starts with a `nop`.

## Uninstrumented objects and libraries

A note in the report did not stop a wrong "complete", so such code must be identified. The sanitizer constructor
was weak evidence: it needs the object's file symbol, and says nothing about assembly functions. The scan
needs a list of the toolchain's own functions, found with `nm` on libgcc and the start-up files, and evidence for the rest:

| Option | Assessment |
|---|---|
| A section with the hashes of the instrumented functions' names | Built first, and wrong. A racing library passed without a note if its static function had the name of an instrumented one, if the linker took an inline function from it, or if local symbols were discarded. |
| A section with their addresses | Not built. It needs relocations into sections that the linker may discard, and an IR pass cannot name a function's end. |
| A marker in each function's code | Chosen. It stays with the copy that the linker keeps. GCC puts it after the last instruction; under Clang it is a NOP at the entry. |

Code outside all symbols now counts as uninstrumented. A wrong guess: that padding is always NOPs or `int3`. gold and mold
use zeros, which decode as `add %al,(%rax)`.

### Stripped and old binaries

Both used to be "complete" with a note, and a lost update in an uninstrumented object passed in both. Refusing them would break
workflows of release 0.1.0. Monitoring all their code would turn each ordinary race into a blocked schedule, so the monitor now
omits the bytes that instrumentation reported in the same segment: the race detector sees every conflict on those. Neither kind of
binary is a special case any more, and the checks of debug information are deleted. The price is the time of monitoring, and a
blocked schedule instead of a reported hang for a step that never ends.

Of 82 test programs (C++, libraries, public reports and races) built with the GCC wrappers of 0.1.0, 81 get their expected verdict.
The other needs races inside libstdc++'s out-of-line functions, which only the new wrappers' options expose.

## Monitoring instead of refusal

Refusing all such code also refused a test that only calls `crc32`, and the allow list then checked nothing.
The translator already sees every operand, so each schedule is now checked. If happens-before orders every
conflict that involves the code, switch points inside it could add no behaviour.

| Option | Assessment |
|---|---|
| Mark the accesses in the executor's own process | `replay` has no translator, so the records would differ. |
| A second memoizing process alone | Its filter cannot tell whose access is suspect. It would block ordinary and suppressed races, and every schedule that uses a file. |
| A forked, translated run alone | Exact, but translates the code again for each schedule. |
| The second as a filter for the third | Chosen. |

The shadow byte has no two free bits. The forked run memoizes nothing, so it reserves the input and output
marks for monitored code. A second race filter gets all instrumented accesses as atomic ones, which leaves
exactly the conflicts that involve monitored code.

Three threads that each add 12 results of `crc32` to an atomic took 21.6 s of CPU time for 355,572 schedules,
against 9.2 s with zlib accepted. With a data race in every schedule, so that each is forked, 626 schedules
took 4.2 s against 0.5 s (one run each, `--jobs 1`, 2 shared cores).

A blocked schedule loses its findings. Keeping them would report a false race on the payload of a correct
plain-move queue and a false hang for its consumer, and would call a run complete if every schedule failed.

A wrong guess: that the snapshot precedes all concurrency. It follows the step that creates the first thread,
so the filter passed a queue that main filled in that step. That step is now translated too.

Standard templates had been exempt. At `-O0` an object's only shared access can be inside `std::exchange`, so
they are monitored, unless they are the only uninstrumented code in a binary that has GoogleTest.

## Accesses that the compilers omit

Clang needed a plugin of its own. Both plugins pass masks and indexes to one runtime function, which checks
the enabled lanes only; checking the whole vector would report false races on the disabled ones. To find
omissions, `<x86intrin.h>` was compiled with every inline function emitted. Of those with a pointer parameter,
37 of 478 (GCC) and 39 of 474 (Clang) have no check: cache control, monitors, processor state, shadow stacks,
device queues, AMX and Key Locker.

GCC's forced header used to hide the size of `memcpy` from the optimizer, which put text into the output of
`-E`. The plugin now turns the built-in into an ordinary call after the instrumentation.
