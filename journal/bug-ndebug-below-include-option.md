# With Clang and `-include`, an assertion that `NDEBUG` removed was `fixed`

**Found by** the independent tester of the clients and the operator's tools.

**How it showed.** In a build that had files with and without `NDEBUG`, one more file gained it, and `diff` called its failed assertion `fixed`.

**Cause.** Below `-include`, Clang's `__BASE_FILE__` is `<built-in>`, so all files counted as one with both states.

**Fix.** Each record with that name counts as a file of its own.

**Open.** Two such files that exchange their states in one change are not noticed, since the preprocessor has no name for either.

**Test.** `test_clang_records_ndebug_under_any_option`; the exchange is an expected failure.
