# `CMAKE_C_CLANG_TIDY` broke the build

**Found by** independent testing of the fixes in the plugins and the CMake package. It was a regression of those fixes, and was not released.

**How it showed.** A project with that setting could not build the copies of `heddle_add_test`.

**Cause.** The linter gets the command without its launcher, and so lacked Heddle's headers.

**Fix.** The command names their directories, and copies are not linted.

**Test.** `test_deferred_call_in_project_with_linter`.
