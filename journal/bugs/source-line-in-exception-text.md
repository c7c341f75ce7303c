# An exception with `__FILE__` and `__LINE__` changed its ID

**Found by** independent testing of the clients and the operator's tools.

**How it showed.** An empty line at the top of the file made a known bug `new`.

**Cause.** The ID covered the text with its line number and its directory.

**Fix.** A source line in the text counts as a line of the location does. Removing the number would have made another check `known`, if a helper
throws from more than three frames below it. [Other paths](exception-path-called-known.md) keep their directories.

**Test.** `test_source_line_in_an_exception_counts_by_its_text`.
