# A new bug was called `known`

**Found by** independent testing of the clients, and the review of the manual.

**How it showed.** Two exceptions of a GoogleTest case shared the location `unknown file` and one ID. So did races in two overloads, and races in a source
that the compiler could not read.

**Cause.** The ID omitted the message and the parameter list, and an equal ID meant `known` even where it had no information.

**Fix.** A framework's exception has its message in its location. The ID has the text of the function's first line. A signature says whether source
text identifies it; if not, it covers all source lines (or the binaries), and `known` also needs equal output. Signatures of earlier releases are not trusted:
location and message must be equal. The cost is that a bug with no source line is `new` after any change of the code.
An exception's location later became its [throw site](exception-text-splits-bug.md).

**Test.** tests/cli/test_diff_properties.py; `test_exceptions_of_a_google_test_case_are_distinct_bugs`.
