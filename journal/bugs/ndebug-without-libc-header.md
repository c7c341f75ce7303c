# `diff` calls a check `fixed` that `NDEBUG` removes from a file without a libc header

**Found by** the independent tester of the last repairs.

**How it showed.** A file that included only `<stdatomic.h>` gained `-DNDEBUG`, which removed its own check, and `diff` called the bug `fixed`.

**Cause.** A header of libc [records the state](ndebug-called-fixed.md), and GCC's plugin only adds to such a record. `assert` is not affected, since it needs that header.

**Open.** No fix was tried, since none could still be tested. GCC's plugin could write the first record too, but it must then tell such a file from a preprocessed one, whose macros it
cannot see. Adding `-include stdlib.h` avoids the bug.

**Test.** `test_ndebug_without_a_libc_header_prevents_a_fix` is an expected failure.
