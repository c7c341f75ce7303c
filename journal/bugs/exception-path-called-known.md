# An exception about another file was `known`

**Found by** independent testing of the clients' fixes, as a regression of [an earlier fix](source-line-in-exception-text.md).

**Symptom.** "cannot open disk/util.h" had the ID of "cannot open net/util.h".

**Cause.** Every path with the extension of a source file lost its directory.

**Fix.** A path without a line number keeps it, unless the program has a source file of that name.

**Open.** Such a name, or a path with a line number, looks like `__FILE__` of another checkout, and still loses its directory.

**Test.** `test_exception_with_another_directory_is_new`; the case with a source file's name is an expected failure.
