# `container_of` gave a false overflow

**Found by** independent testing of the fixes in the plugins and the CMake package. It was a regression of those fixes, and was not released.

**How it showed.** `container_of` on an array's first element was a `buffer_overflow`.

**Cause.** The start of the structure was checked.

**Fix.** The accessed member is checked.

**Test.** `test_exactly_the_invalid_indexes_are_reported`.
