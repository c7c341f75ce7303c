# Test cases were told apart only by their order

**Found by** independent testing of the clients.

**How it showed.** After a doctest suite with another case `push` was inserted, `test/push` named that one, and the unchanged bug was
`fixed`.

**Cause.** A program's name lacked the suite. GoogleTest's parameter indexes shift in the same way.

**Fix.** The name is `ENTRY/SUITE/CASE`, also where the case's name is unique, since it would otherwise change when a namesake appears. That
costs one more listing per case, and `--program` patterns for such cases need the suite. For all frameworks, a bug is `unverified` if
another case of its binary has it as a new one.

**Test.** `test_name_of_a_doctest_case_does_not_depend_on_other_suites`; `test_bug_that_moves_to_another_case_name_is_not_fixed`.
