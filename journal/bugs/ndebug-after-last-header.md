# `diff` calls a check `fixed` that a late `#define NDEBUG` removes

**Found by** independent testing of the clients' fixes.

**Symptom.** A project's header defined `NDEBUG` after the last header of libc, and an `abort` under `#ifndef NDEBUG` was `fixed`.

**Cause.** Only a header of libc [records the state](ndebug-called-fixed.md). `assert` itself is not affected.

**Fix.** At the end of a translation unit, GCC's plugin reads the macro, and adds its state if the headers recorded only the other one.
Testing it found that the garbage collector removes the macros of a large file before that, so the plugin reads them at the first collection after parsing, if there is one.

**Open.** With GCC, a late definition that the file removes again, and a separate preprocessing step, as under `-save-temps`, where the plugin sees no macros.
With Clang, every late definition: a pass plugin sees no macros, and the compilers have no option that includes a file at the end of a translation unit.
A plugin for Clang's front end was not built. It needs Clang's own headers, which are not among Heddle's requirements.

**Test.** `test_ndebug_after_the_last_header_prevents_a_fix`; the cases for Clang and for separate preprocessing are expected failures.
