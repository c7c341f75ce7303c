# With Clang and `-include`, an assertion that `NDEBUG` removed was `fixed`

**Found by** independent testing of the clients and the operator's tools.

**How it showed.** In a build that had files with and without `NDEBUG`, one more file gained it, and `diff` called its failed assertion `fixed`.

**Cause.** Below `-include`, Clang's `__BASE_FILE__` is `<built-in>`, so all files counted as one with both states.

**Fix.** Clang's plugin puts the file's name into the record. A first fix counted each such record as a file of its own, and testing showed that two
files could then exchange their states unnoticed.

**Test.** `test_clang_records_ndebug_under_any_option`.
