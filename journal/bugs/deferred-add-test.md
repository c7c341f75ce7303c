# A deferred `heddle_add_test` failed

**Found by** independent testing of the fixes in the plugins and the CMake package. It was a regression of those fixes, and was not released.

**How it showed.** The configuration failed if `cmake_language(DEFER)` made the call.

**Cause.** CMake cannot add a directory then.

**Fix.** The copies are made in the caller's directory, and the response files correct their flags.

**Limit.** CMake does not tell a function whether its call is deferred. The package knows it only in a directory that has called
`find_package(Heddle)` before, or in an ancestor of one. cmake-copies.md covers the source properties that such a call shares with other targets.

**Test.** `test_deferred_call_in_project_with_linter`.
