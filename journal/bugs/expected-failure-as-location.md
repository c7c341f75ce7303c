# An expected failure was the location of a real one

**Found by** independent testing of the clients.

**How it showed.** In a doctest binary that ran as one program, a passing `should_fail` case gave its line and ID to each later failure, so
a new bug was `known`. Catch2's `[!mayfail]` did the same.

**Cause.** The runtime kept the first printed failure, and both frameworks print expected failures like others.

**Fix.** doctest's "marking it as not failed" discards the recorded check, unless the heading of another case came between. Catch2 only
counts expected failures in its summary. There the location reads `FILE:LINE or a later check`, and `known` needs equal code and output;
such a bug is `new` after any edit.

**Test.** The four tests of expected and tolerated failures in tests/execution/test_test_cases.py.
