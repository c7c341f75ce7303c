# Faults around test frameworks and a program's files

**Found by** independent testing of the clients.

| How it showed | Cause | Fix |
|---|---|---|
| Under Catch2 and doctest, a null dereference was `blocked`, with "no bugs" | Any handler of a fault was refused | In a binary with a framework, a handler that also serves `SIGABRT` and `SIGTERM` is a crash reporter, so the fault is a `crash`. Without the first condition, testing of this fix got a false crash (recovering_dispatcher.c) |
| A file beside `argv[0]` gave `ENOENT`, and the test passed without its data | The executable's directory counted as complete | A lookup there is blocked by name |
| Of two libraries with one file name, only the last was loaded | An image has one directory of libraries | The program is refused |
| With shard 1 and a replaced printer, `--gtest` ran no case | The listing ignores shards | The binary is refused |
| `GTEST_SKIP` in a global environment was reported as a pass | Only the mark of a skipped case was recognized | The case is marked as skipped |
| Inserting a Catch2 or doctest case changed the IDs below it | The functions' names have a counter | The ID omits those names |

**Tests.** tests/execution/test_test_cases.py, tests/execution/test_unavailable_inputs.py and tests/cli/test_diff_properties.py.
