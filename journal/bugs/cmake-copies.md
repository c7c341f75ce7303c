# `heddle_add_test` built other code than the project

**Found by** independent testing of the clients.

| Symptom | Cause |
|---|---|
| A library's copy lacked the definitions and flags of its directory, so a failing test passed. | The copy was created in the caller's directory, from target properties only. |
| `find_package` in a library's directory broke the configuration. | An imported target is visible only in its own directory. |
| A native test lost a per-source definition. | Source properties belong to a directory, and were set in the caller's. |
| `--coverage` gave false races. | The package only added options, and had no way to drop one. |
| An empty argument vanished, and one with a semicolon was split. | The arguments passed through CMake lists. |
| A copy could be compiled before a generated header existed. | `add_dependencies` was not copied. |
| A copy lacked definitions and self-registering objects. | Custom properties, `LINK_LIBRARY_OVERRIDE` and direct link items were not copied. |
| A source that is generated into the source directory was not found. | A missing relative path was always taken to be in the binary directory. |

**Fix.**

- `heddle-cc` is the launcher of each compile and link command, so the options are handled in one place.
- The copy of a target of another directory gets a directory of its own, with the variables of the original's.
- Definitions, options and include directories are generator expressions on the original. Sources and link items are copied at the end
  of the configuration. The copy depends on the original.
- CMake has no property for the flags of `add_definitions` or for private `SYSTEM` directories. A build step compares both targets'
  entries of `compile_commands.json`, and writes the difference to a response file.
- For an imported target that it cannot see, the copy links the original too, and `heddle-cc` replaces the original's file.

A second build tree with `CC=heddle-cc` would have been exact with less code. It would also configure the project twice, fetch its
dependencies again and instrument an embedded GoogleTest.

**Cost.** The copies do not use a compiler launcher such as `ccache`. Building a copy builds its original, and the build directory gets a
`compile_commands.json`. Options that a target gets after the call now reach its copy.

**Tests.** `tests/installation/test_cmake_copies.py` compares the commands that the compiler receives, for three generators.
`test_arguments_and_environment_keep_their_text` is in `test_cmake.py`.

**A deferred call** cannot add a directory, so it still overwrote the per-source definitions of a native target. The
shared property is now a generator expression that selects the value by target. `LANGUAGE` and `HEADER_FILE_ONLY` take none, so a conflict there is an
error. The test is `test_deferred_call_keeps_the_source_properties_of_a_native_target`.
