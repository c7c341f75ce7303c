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

A hand-written `mov` in inline assembly, inside an instrumented source, remains undetectable.
