# `WORKING_DIRECTORY $<TARGET_FILE_DIR:...>` gave a path that does not exist

**Found by** independent testing of the clients and the operator's tools.

**How it showed.** The suite had the build directory twice in one path, and `heddle run` exited with 2.

**Cause.** `heddle_add_test` makes the path absolute before CMake evaluates the expression.

**Fix.** A value that starts with the expression for a target's directory stays as it is. Other expressions still start at the current binary directory, as the manual now says.

**Test.** `test_working_directory_may_be_that_of_a_target`.
