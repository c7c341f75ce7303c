# The record of `NDEBUG` broke some builds

**Found by** independent testing of the clients' fixes, as a regression of [an earlier fix](ndebug-called-fixed.md).

**Symptom.** Compilation failed with Clang's `-fno-gnu-inline-asm`, and where a file changes `NDEBUG` and includes `<assert.h>` again inside a class,
a `constexpr` function or a C89 function.

**Cause.** The record is an `asm` declaration.

**Fix.** It is omitted if the compiler has no `asm`.

**Open.** The preprocessor cannot see the scope, so the other files need `-DHEDDLE_NO_ASSERTION_MODES`. The C and C++ standards allow a standard header only
outside declarations. A file without the record has the earlier bug.

**Test.** `test_change_of_ndebug_inside_a_class_compiles`; the case without a flag is an expected failure.
