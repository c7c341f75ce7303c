# With Clang and `-pedantic-errors`, an assertion that `NDEBUG` removed was `fixed`

**Found by** independent testing of the clients and the operator's tools, as a regression of [an earlier fix](ndebug-record-breaks-build.md).

**How it showed.** One file gained `-DNDEBUG`, and `diff` called its failed assertion `fixed`.

**Cause.** That option makes `__has_extension` false for every extension, so the header assumed `-fno-gnu-inline-asm` and recorded nothing.

**Fix.** The record is omitted only if another extension, which no option disables, is visible. With both options, a file needs `-DHEDDLE_NO_ASSERTION_MODES`.

**Test.** `test_clang_records_ndebug_under_any_option`.
