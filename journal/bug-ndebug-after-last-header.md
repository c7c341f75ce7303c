# `diff` calls a check `fixed` that a late `#define NDEBUG` removes

**Found by** the independent tester of the clients' fixes.

**Symptom.** A project's header defined `NDEBUG` after the last header of libc, and an `abort` under `#ifndef NDEBUG` was `fixed`.

**Cause.** Only a header of libc [records the state](bug-ndebug-called-fixed.md). `assert` itself is not affected.

**Open.** The compilers have no option that includes a file at the end of a translation unit. Reading the macro in a plugin was not tried, for lack of time.

**Test.** `test_ndebug_after_the_last_header_prevents_a_fix` is an expected failure.
