# A `memset` of adjacent members gave a false overflow

**Found by** independent testing of the fixes in the plugins and the CMake package. It was a regression of those fixes, and was not released.

**How it showed.** It was a `buffer_overflow` if its size was in a variable.

**Cause.** Only constant sizes were exempt.

**Fix.** `memset` is not checked against a member.

**Test.** `test_exactly_the_invalid_indexes_are_reported`.
