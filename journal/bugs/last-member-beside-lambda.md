# A longer last member gave a false overflow beside a lambda

**Found by** independent testing of the fixes in the plugins and the CMake package. It was a regression of those fixes, and was not released.

**How it showed.** With Clang, an access to a last member that is longer than its type was a `buffer_overflow` beside a lambda.

**Cause.** An unnamed type matched every name.

**Fix.** Names must be equal, and all matching types must agree.

**Test.** `test_exactly_the_invalid_indexes_are_reported`.
