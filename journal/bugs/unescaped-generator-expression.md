# `heddle_add_test` changed the value of a generator expression

**Found by** independent testing of the clients and the operator's tools.

**How it showed.** `ARGS "$<TARGET_PROPERTY:app,PATTERN>"` with the value `a\tb` gave the program a tab, so a failing test passed.

**Cause.** The package escapes a value for TOML before CMake evaluates it.

**Fix.** A value with `$<`, or [with `>`](generator-expression-with-list.md), is written as a literal string. That cannot hold three apostrophes in a row, or control characters other than tabs and line ends.

**Test.** `test_generator_expression_keeps_its_value`.
