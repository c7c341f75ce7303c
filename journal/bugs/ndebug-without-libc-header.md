# `diff` calls a check `fixed` that `NDEBUG` removes from a file without a libc header

**Found by** independent testing of the last repairs.

**How it showed.** A file that included only `<stdatomic.h>` gained `-DNDEBUG`, which removed its own check, and `diff` called the bug `fixed`.

**Cause.** A header of libc [records the state](ndebug-called-fixed.md), and GCC's plugin only adds to such a record. `assert` is not affected, since it needs that header.

**Fix.** Both plugins follow the macro themselves: GCC's through the preprocessor's callbacks, and Clang's through `-fdebug-macro`, whose data it then removes.
That also sees a late definition under Clang. The record of `features.h` remains for files that are preprocessed separately.

**Test.** `test_ndebug_without_a_libc_header_prevents_a_fix`.
