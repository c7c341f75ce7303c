# An absent path is blocked by a namesake above the working directory

- **Found by:** independent testing of the clients, by reading.
- **Symptom:** `access("/foo/bar")` is blocked if an ancestor of the working directory has an entry `foo`.
- **Cause:** In a schedule, the root stands for every directory above the inputs, so that no result depends on the checkout's path.
- **State:** Open. A test that appends `foo/bar` to an ancestor of `getcwd()` passes the same string and needs the real file. The model cannot tell the two apart, and
  `ENOENT` would let that test pass without its data.
- **Tests:** `test_absent_absolute_path_ignores_ancestors_of_the_working_directory`, an expected failure.
